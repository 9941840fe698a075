package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * The value of the first or last event by time; among equal times, of the one that was added first or last. {@code
 * last} keeps one entry, and {@code first} one per bucket.
 *
 * <p>An entry is (event time, value, 0) for a number or a text of up to 8 bytes, and otherwise (event time, handle of
 * the text's block, 2 × its length). Bit 0 of the third long marks a {@linkplain #setBackfilled backfilled} event, which
 * precedes the other events of its time.
 */
public final class FirstLastTable extends AggregateTable {
    /** In a snapshot, this bit of the time marks a backfilled event. */
    public static final long BACKFILLED_TIME_BIT = Descriptor.MAX_TIME + 1;

    private static final int MAX_KEPT_RESULT_BYTES = 512;

    private final boolean isLast;
    private final boolean acceptsBackfill;
    private final boolean isText;

    private final ByteReader textReader = new ByteReader();

    /** The text of {@link #entry}. It gets its block only when the entry is stored. */
    private final ByteReader addedText = new ByteReader();

    private ByteWriter resultText = new ByteWriter();
    private boolean isEventBackfilled;
    private boolean isSnapshotEntryBackfilled;

    /** {@link #setBackfilled} has an effect only if {@code acceptsBackfill}. */
    public FirstLastTable(TimeWindow window, boolean isLast, boolean isText, boolean acceptsBackfill) {
        super(window, new SortedEntries.Layout(isText || acceptsBackfill ? 3 : 2, 1, false));
        this.acceptsBackfill = acceptsBackfill;
        this.isLast = isLast;
        this.isText = isText;
    }

    /** Returns the {@code text} of the last {@link #loadResult} that found a value. */
    public ByteWriter getResultText() {
        return resultText;
    }

    @Override
    public void setBackfilled(boolean isBackfilled) {
        isEventBackfilled = isBackfilled && acceptsBackfill;
    }

    /** Also frees the buffer of a long result, which every column of every replica could otherwise keep. */
    @Override
    boolean sweepSlice(long logTime) {
        if (resultText.getArray().length > MAX_KEPT_RESULT_BYTES) {
            resultText = new ByteWriter();
        }
        return super.sweepSlice(logTime);
    }

    @Override
    long encodeTime(long address) {
        return getWord(address, 0) | (isBackfilled(address) ? BACKFILLED_TIME_BIT : 0);
    }

    @Override
    long readTime(ByteReader snapshot) {
        long encoded = snapshot.readVarLong();
        isSnapshotEntryBackfilled = acceptsBackfill && (encoded & BACKFILLED_TIME_BIT) != 0;
        return isSnapshotEntryBackfilled ? encoded & ~BACKFILLED_TIME_BIT : encoded;
    }

    @Override
    long getEntryTime(long eventTime) {
        return eventTime;
    }

    @Override
    void loadText(byte[] array, int offset, int length) {
        addedText.wrap(array, offset, length);
    }

    @Override
    void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        long time = entry[0];
        boolean isBackfilled = isSnapshot ? isSnapshotEntryBackfilled : isEventBackfilled;
        long stored = isLast ? findLastEntry() : findEntryInBucket(window.getBucketStart(time));
        if (stored != NONE) {
            long storedTime = getWord(stored, 0);
            boolean followsStored = !isBackfilled || isBackfilled(stored);
            boolean replaces =
                    time == storedTime ? isLast == followsStored || isSnapshot : isLast == (time > storedTime);
            if (!replaces) {
                return;
            }
            entries.removeEntry(stored);
        }
        if (isText) {
            storeText(addedText.getArray(), addedText.getOffset(), addedText.getRemaining());
        }
        entry[2] |= isBackfilled ? 1 : 0;
        entries.putEntry(entry);
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        long selected = findFirstEntry(cutoff + 1);
        results[resultIndex] = getWord(selected, 1);
        results[resultIndex + 1] = 1;
        if (isText) {
            resultText.clear();
            writeValue(selected, resultText);
        }
    }

    @Override
    void releaseEntry(long address) {
        if (isText && getBlockLength(address) != 0) {
            blocks.freeBlock(getWord(address, 1), getBlockLength(address));
        }
    }

    @Override
    void writeValue(long address, ByteWriter writer) {
        if (!isText) {
            writer.writeSignedVarLong(getWord(address, 1));
        } else if (getBlockLength(address) != 0) {
            Words.writeBlock(getWord(address, 1), getBlockLength(address), writer);
        } else {
            int start = writer.getSize();
            PackedText.skip(
                    textReader.wrap(writer.writeLong(getWord(address, 1)).getArray(), start, Long.BYTES));
            writer.truncate(textReader.getOffset());
        }
    }

    @Override
    void readValue(ByteReader snapshot) {
        if (!isText) {
            loadNumber(snapshot.readSignedVarLong(), 0);
            return;
        }
        int offset = snapshot.getOffset();
        PackedText.validate(snapshot);
        int length = snapshot.getOffset() - offset;
        if (length > SlabAllocator.MAX_BLOCK_BYTES) {
            throw new MalformedDataException("snapshot entry has a text of length=%s".formatted(length));
        }
        loadText(snapshot.getArray(), offset, length);
    }

    private boolean isBackfilled(long address) {
        return acceptsBackfill && (getWord(address, 2) & 1) != 0;
    }

    private static int getBlockLength(long address) {
        return (int) (getWord(address, 2) >> 1);
    }

    private long findEntryInBucket(long bucketStart) {
        long next = findFirstEntry(bucketStart);
        return next != NONE && window.getBucketStart(getWord(next, 0)) == bucketStart ? next : NONE;
    }

    private void storeText(byte[] array, int offset, int length) {
        boolean fitsEntry = length <= Long.BYTES;
        entry[1] = fitsEntry ? Words.readWord(array, offset, length) : Words.createBlock(array, offset, length, blocks);
        entry[2] = fitsEntry ? 0 : 2L * length;
    }
}
