package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.index.Fingerprinter;
import com.nivaro.velocity.storage.history.index.IndexState;
import com.nivaro.velocity.storage.history.index.RunIndex;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentScanner;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * What the manifest stores of a {@link HistoryStore}.
 *
 * @param stateRecordLimit the number of key state records at which {@link KeyStateCompaction} is due
 */
public record HistoryState(SegmentState segments, IndexState index, long stateRecordLimit) {
    public static HistoryState createEmpty(int partitionCount, long stateRecordLimit, RandomGenerator random) {
        return new HistoryState(
                SegmentState.EMPTY,
                IndexState.createEmpty(Fingerprinter.createRandom(random, partitionCount)),
                stateRecordLimit);
    }

    public static HistoryState read(ByteReader reader) {
        return new HistoryState(SegmentState.read(reader), IndexState.read(reader), reader.readVarLong());
    }

    public void write(ByteWriter writer) {
        segments.write(writer);
        index.write(writer);
        writer.writeVarLong(stateRecordLimit);
    }

    public HistoryState withSegments(SegmentState next) {
        return new HistoryState(next, index, stateRecordLimit);
    }

    /** Returns the committed length of each file by name. A file may be longer. */
    public Map<String, Long> listFiles() {
        Map<String, Long> files = new HashMap<>(segments.listFiles());
        files.putAll(index.listFiles());
        return files;
    }

    /** Returns the names of the large files that never grow again, so that two stores may share them by hard links. */
    public Set<String> listImmutableFiles() {
        Set<String> names = new HashSet<>(index.listFiles().keySet());
        segments.segments().stream()
                .filter(Segment::isSealed)
                .forEach(segment -> names.add(segment.file().getName()));
        segments.dictionaries().stream()
                .filter(DictionaryState::isRetired)
                .forEach(dictionary -> names.add(dictionary.texts().getName()));
        return names;
    }

    /** Reads the files in {@code directory} whose names {@code fileNames} accepts, and verifies their checksums. */
    public void verifyFiles(Path directory, Predicate<String> fileNames, Pacer pacer) throws IOException {
        SegmentStore.verifyFiles(directory, segments, fileNames, pacer);
        RunIndex.verifyFiles(directory, index, fileNames, pacer);
    }

    /** See {@link SegmentScanner#verifyChecksums}. */
    public void verifyRecords(Path directory, Pacer pacer) throws IOException {
        try (var scanner = new SegmentScanner(directory, segments, pacer)) {
            scanner.verifyChecksums();
        }
    }
}
