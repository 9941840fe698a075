package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryFiles;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.ResidentDictionaries;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** What the writers and readers of one {@link SegmentStore} share. */
record StoreContext(
        Path directory,
        SegmentOptions options,
        SpareFiles spareFiles,
        RandomGenerator saltSource,
        BlockReader blocks,
        DictionaryFiles dictionaryFiles,
        ResidentDictionaries dictionaries) {
    static final Pacer UNLIMITED = new Pacer(Long.MAX_VALUE);

    /** For segments that have no dictionary, and for reading only the numbers of a block. */
    static final TextSource NO_TEXTS = (ordinal, _) -> {
        throw new MalformedDataException("a row has ordinal=%s, but its segment has no dictionary".formatted(ordinal));
    };

    static StoreContext create(
            Path directory, SegmentOptions options, SpareFiles spareFiles, RandomGenerator saltSource) {
        var blocks = new BlockReader(directory, options.maxOpenFiles());
        var files = new DictionaryFiles(directory, blocks);
        return new StoreContext(
                directory,
                options,
                spareFiles,
                saltSource,
                blocks,
                files,
                new ResidentDictionaries(files, options.maxDictionaryBytes(), options.isMemoryShort()));
    }

    /** Returns the texts of {@code segment} for a few rows. */
    TextSource openTexts(SegmentState state, Segment segment) {
        DictionaryState dictionary = state.findDictionary(segment.dictionaryId());
        return dictionary == null ? NO_TEXTS : dictionaries.openTexts(dictionary);
    }

    /** Returns the texts of {@code segment} for many rows. */
    TextSource loadTexts(SegmentState state, Segment segment, Pacer pacer) throws IOException {
        DictionaryState dictionary = state.findDictionary(segment.dictionaryId());
        return dictionary == null ? NO_TEXTS : dictionaries.loadTexts(dictionary, pacer);
    }
}
