package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The texts that some blocks use, of a dictionary that does not fit in memory. {@link #prefetchTexts} selects them, and one pass over
 * the file then reads them all, where each would take a read of its own. Not thread-safe.
 */
public final class SelectedTexts implements TextSource {
    /** About the texts of one page of an export. They take 5 MB of heap, and at most 22 MB. */
    private static final int MAX_COUNT = 1 << 16;

    /** A pass reads this many pages in the time of the reads for one text. */
    private static final int PAGES_PER_LOOKUP = 64;

    private final DictionaryFiles files;
    private final DictionaryState state;
    private final BitSet selectedOrdinals = new BitSet();
    private final Map<Integer, byte[]> textsByOrdinal = new HashMap<>();
    private int selectedCount;

    public SelectedTexts(DictionaryFiles files, DictionaryState state) {
        this.files = files;
        this.state = state;
    }

    @Override
    public void prefetchTexts(int[] ordinals, int count) {
        for (int index = 0; index < count; index++) {
            int ordinal = state.requireOrdinal(ordinals[index]);
            selectedCount += selectedOrdinals.get(ordinal) ? 0 : 1;
            selectedOrdinals.set(ordinal);
        }
    }

    public boolean isFull() {
        return selectedCount >= MAX_COUNT;
    }

    /** Reads the selected texts, unless they are so few that {@link #copyText} is faster. */
    public void readTexts(Pacer pacer) throws IOException {
        if (selectedCount > state.texts().getEndPage() / PAGES_PER_LOOKUP) {
            files.visitTexts(state, pacer, (ordinal, array, offset, length) -> {
                if (selectedOrdinals.get(ordinal)) {
                    textsByOrdinal.put(ordinal, Arrays.copyOfRange(array, offset, offset + length));
                }
            });
        }
    }

    @Override
    public void copyText(long ordinal, ByteWriter output) throws IOException {
        int validOrdinal = state.requireOrdinal(ordinal);
        byte[] text = textsByOrdinal.get(validOrdinal);
        if (text == null) {
            var buffer = new ByteWriter();
            files.copyText(state, validOrdinal, buffer);
            text = buffer.toByteArray();
            textsByOrdinal.put(validOrdinal, text);
        }
        output.writeBytes(text);
    }
}
