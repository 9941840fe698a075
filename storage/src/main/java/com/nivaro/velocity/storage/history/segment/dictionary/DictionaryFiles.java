package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import com.nivaro.velocity.storage.history.segment.block.BlockSearch;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes and reads the files of dictionaries. The sort key of a block is the ordinal of its first entry. Thread-safe. */
public final class DictionaryFiles {
    private static final int HEADS_PER_ITEM = 32;
    private static final byte[] EMPTY_TEXT = {0};

    interface TextVisitor {
        void visitText(int ordinal, byte[] array, int offset, int length) throws IOException;
    }

    private final Path directory;
    private final BlockReader reader;

    public DictionaryFiles(Path directory, BlockReader reader) {
        this.directory = directory;
        this.reader = reader;
    }

    /** Appends and syncs the texts that {@code state} lacks. */
    public DictionaryState appendTexts(DictionaryState state, Dictionary dictionary, boolean shouldRetire, Pacer pacer)
            throws IOException {
        EntryArena arena = dictionary.arena;
        try (var writer = new BlockWriter(directory, state.texts(), pacer)) {
            ByteWriter text = new ByteWriter();
            List<Landmark> landmarks = new ArrayList<>(state.landmarks());

            for (int ordinal = state.entryCount(); ordinal < arena.getEntryCount(); ordinal++) {
                text.clear();
                arena.copyText(arena.getHandle(ordinal), text);
                appendText(ordinal, text.getArray(), 0, text.getSize(), writer, landmarks);
            }
            BlockFile texts = writer.finishFile(shouldRetire);
            arena.publishEntries();
            return state.withTexts(texts, landmarks, arena.getEntryCount(), dictionary.getValueBytes())
                    .withPhase(shouldRetire ? DictionaryState.Phase.RETIRED : state.phase());
        }
    }

    /** Retires a dictionary whose texts are all in {@code state}. */
    public DictionaryState retireDictionary(DictionaryState state, Pacer pacer) throws IOException {
        try (var writer = new BlockWriter(directory, state.texts(), pacer)) {
            return state.withTexts(writer.finishFile(true), state.landmarks(), state.entryCount(), state.valueBytes())
                    .withPhase(DictionaryState.Phase.RETIRED);
        }
    }

    /** Returns the ordinals of the texts that are erased primary keys of the dictionary's stream. */
    public BitSet findErasedKeys(DictionaryState state, Tombstones tombstones, Pacer pacer) throws IOException {
        var ordinals = new BitSet();
        visitTexts(state, pacer, (ordinal, array, offset, length) -> {
            if (!isBlank(length) && tombstones.containsKey(state.streamId(), array, offset, length)) {
                ordinals.set(ordinal);
            }
        });
        return ordinals;
    }

    /**
     * Copies a retired dictionary to the empty {@code target}, with the empty text in place of each entry outside {@code
     * usedOrdinals}. Returns {@code state}, and writes nothing, if no entry would change.
     */
    public DictionaryState clearUnusedTexts(DictionaryState state, BitSet usedOrdinals, BlockFile target, Pacer pacer)
            throws IOException {
        boolean[] hasUnusedText = {false};
        visitTexts(
                state,
                pacer,
                (ordinal, _, _, length) -> hasUnusedText[0] |= !usedOrdinals.get(ordinal) && !isBlank(length));
        if (!hasUnusedText[0]) {
            return state;
        }
        try (var writer = new BlockWriter(directory, target, pacer)) {
            List<Landmark> landmarks = new ArrayList<>();
            visitTexts(state, pacer, (ordinal, array, offset, length) -> {
                if (usedOrdinals.get(ordinal)) {
                    appendText(ordinal, array, offset, length, writer, landmarks);
                } else {
                    appendText(ordinal, EMPTY_TEXT, 0, EMPTY_TEXT.length, writer, landmarks);
                }
            });
            return state.withTexts(writer.finishFile(true), landmarks, state.entryCount(), state.valueBytes());
        }
    }

    /** Only the empty text has one byte, and no primary key is empty. */
    static boolean isBlank(int textLength) {
        return textLength == EMPTY_TEXT.length;
    }

    /** Writes each entry's newest block to the empty {@code file}, as a {@code var} of one more. */
    public BlockFile writeHeads(Dictionary dictionary, BlockFile file, Pacer pacer) throws IOException {
        EntryArena arena = dictionary.arena;
        try (var writer = new BlockWriter(directory, file, pacer)) {
            ByteWriter item = new ByteWriter();
            for (int first = 0; first < arena.getEntryCount(); first += HEADS_PER_ITEM) {
                item.clear();
                for (int ordinal = first;
                        ordinal < Math.min(arena.getEntryCount(), first + HEADS_PER_ITEM);
                        ordinal++) {
                    item.writeVarLong(arena.getNewestBlock(arena.getHandle(ordinal)) + 1L);
                }
                writer.appendItem(first, item.getArray(), 0, item.getSize());
            }
            return writer.finishFile(true);
        }
    }

    /** Returns the newest block of each entry as of the snapshot. */
    public int[] readHeads(DictionaryState state, Pacer pacer) throws IOException {
        int[] heads = new int[state.entryCount()];
        Arrays.fill(heads, Dictionary.NO_BLOCK);
        reader.visitBlocks(state.heads(), 0, pacer, block -> {
            ByteReader content = block.openContent();
            for (long ordinal = block.sortKey(); content.hasRemaining(); ordinal++) {
                heads[state.requireOrdinal(ordinal)] = content.readVarInt() - 1;
            }
            return true;
        });
        return heads;
    }

    EntryArena readArena(DictionaryState state, Pacer pacer) throws IOException {
        EntryArena arena = new EntryArena();
        try {
            visitTexts(state, pacer, (_, array, offset, length) -> arena.addEntry(array, offset, length));
        } catch (IOException | RuntimeException failure) {
            arena.releaseReference();
            throw failure;
        }
        arena.publishEntries();
        return arena;
    }

    /** Appends a text that is read from the file. */
    void copyText(DictionaryState state, int ordinal, ByteWriter output) throws IOException {
        Landmark low = Landmark.START;
        Landmark high = new Landmark(state.texts().getEndPage(), state.entryCount());
        for (Landmark landmark : state.landmarks()) {
            if (landmark.ordinal() > ordinal) {
                high = landmark;
                break;
            }
            low = landmark;
        }
        var range = new BlockSearch.Range(low.pageIndex(), high.pageIndex(), low.ordinal(), high.ordinal());
        Block block = BlockSearch.findBlock(reader, state.texts(), range, ordinal, DictionaryFiles::computeEndOrdinal);
        ByteReader content = block.openContent();
        for (long skipped = block.sortKey(); skipped < ordinal; skipped++) {
            PackedText.skip(content);
        }
        int offset = content.getOffset();
        PackedText.skip(content);
        output.writeBytes(block.array(), offset, content.getOffset() - offset);
    }

    void visitTexts(DictionaryState state, Pacer pacer, TextVisitor visitor) throws IOException {
        int[] count = {0};
        reader.visitBlocks(state.texts(), 0, pacer, block -> {
            ByteReader content = block.openContent();
            while (content.hasRemaining()) {
                int offset = content.getOffset();
                PackedText.skip(content);
                int length = content.getOffset() - offset;
                if (length > Dictionary.MAX_TEXT_BYTES) {
                    throw new MalformedDataException("a text has length=" + length);
                }
                visitor.visitText(state.requireOrdinal(count[0]++), block.array(), offset, length);
            }
            return true;
        });
        if (count[0] != state.entryCount()) {
            throw reader.createDamageError(
                    state.texts(), state.texts().pageCount(), "it ends after entryCount=" + count[0]);
        }
    }

    private static void appendText(
            int ordinal, byte[] array, int offset, int length, BlockWriter writer, List<Landmark> landmarks)
            throws IOException {
        writer.appendItem(ordinal, array, offset, length);
        if (writer.getPageIndex() >= (landmarks.isEmpty() ? Landmark.START : landmarks.getLast()).getNextPageIndex()) {
            landmarks.add(new Landmark(writer.getPageIndex(), ordinal));
        }
    }

    private static long computeEndOrdinal(Block block) {
        long ordinal = block.sortKey();
        for (ByteReader content = block.openContent(); content.hasRemaining(); ordinal++) {
            PackedText.skip(content);
        }
        return ordinal;
    }
}
