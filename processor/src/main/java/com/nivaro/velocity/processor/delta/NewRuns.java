package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;

/**
 * The runs for all destinations since the engine last sent them, in the order of the log, and a cursor over them.
 * Sending reads only this buffer, so its cost does not depend on the number of destinations.
 *
 * <p>Each run follows its <em>notice</em>, which is all that a follower of the destination needs: the {@code var} last
 * sequence number and the sized {@link KeyFingerprints}.
 */
public final class NewRuns {
    /** Beyond this size the runs are dropped, and the destinations fetch them from the queues. */
    private static final int MAX_BYTES = 512 * 1024;

    /** Each item starts with its destination and the ends of its notice and of its run. */
    private static final int PREFIX_BYTES = 3 * Integer.BYTES;

    private final ByteWriter items = new ByteWriter();
    private long startOffset;
    private long endOffset;
    private int item;
    private int nextItem;

    /** Writes a notice that stands for all deltas through {@code lastSequence}, of any key. */
    public static void writeSummaryNotice(long lastSequence, ByteWriter writer) {
        writer.writeVarLong(lastSequence).writeVarLong(0);
    }

    /** Returns the offset after which the buffer has the runs of all commands. */
    public long getStartOffset() {
        return startOffset;
    }

    /** Moves the cursor to the first or the next run, and returns its destination, or -1 at the end. */
    public int moveToNext() {
        if (nextItem == items.getSize()) {
            return -1;
        }
        item = nextItem;
        nextItem = LittleEndian.getInt(items.getArray(), item + 2 * Integer.BYTES);
        return LittleEndian.getInt(items.getArray(), item);
    }

    /** Writes the notice at the cursor and, if {@code includesRun}, its run. */
    public void writeItem(boolean includesRun, ByteWriter writer) {
        int end = includesRun ? nextItem : LittleEndian.getInt(items.getArray(), item + Integer.BYTES);
        writer.writeBytes(items.getArray(), item + PREFIX_BYTES, end - item - PREFIX_BYTES);
    }

    public void clear() {
        items.clear();
        nextItem = 0;
        startOffset = endOffset;
    }

    /** Adds a run here and to {@code queue}. */
    void addRun(int destination, DeltaRun header, ByteWriter deltas, ByteWriter fingerprints, DeltaQueue queue) {
        int start = items.reserveBytes(PREFIX_BYTES);
        items.writeVarLong(header.lastSequence).writeVarLong(fingerprints.getSize());
        int runStart = items.writeBytes(fingerprints.getArray(), 0, fingerprints.getSize())
                .getSize();
        header.writeHeader(items).writeVarLong(deltas.getSize()).writeBytes(deltas.getArray(), 0, deltas.getSize());
        byte[] array = items.getArray();
        LittleEndian.putInt(array, start, destination);
        LittleEndian.putInt(array, start + Integer.BYTES, runStart);
        LittleEndian.putInt(array, start + 2 * Integer.BYTES, items.getSize());
        queue.addRun(header.lastSequence, array, runStart, items.getSize() - runStart);
    }

    /** Records that the runs of all commands through {@code offset} have been added. */
    void completeEntry(long offset) {
        endOffset = offset;
        if (items.getSize() > MAX_BYTES) {
            clear();
        }
    }
}
