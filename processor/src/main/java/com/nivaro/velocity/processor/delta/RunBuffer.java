package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO of encoded {@linkplain DeltaRun runs} in one block of native memory. An entry is the {@code i32} length of a
 * run, its {@code i64} last sequence number and the run, so that a trim decodes nothing. Checkpoints and spilled blocks
 * hold copies of entries.
 */
sealed class RunBuffer implements AutoCloseable permits DeltaQueue {
    private static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;
    private static final int MIN_CAPACITY = 256;

    private @Nullable MemorySegment block;
    private long address;
    private int capacity;
    private int start;
    private int end;

    /** Advances {@code entries} past one entry, and returns {@code run} wrapped around its run. */
    static ByteReader readEntry(ByteReader entries, ByteReader run) {
        int length = entries.readInt();
        entries.readLong();
        return run.wrap(entries.getArray(), entries.skipBytes(length), length);
    }

    final int getMemoryBytes() {
        return end - start;
    }

    final void addRun(long lastSequence, byte[] array, int offset, int length) {
        if (end + PREFIX_BYTES + length > capacity) {
            resizeFor(getMemoryBytes() + PREFIX_BYTES + length);
        }
        RawMemory.putInt(address + end, length);
        RawMemory.putLong(address + end + Integer.BYTES, lastSequence);
        RawMemory.putBytes(address + end + PREFIX_BYTES, array, offset, length);
        end += PREFIX_BYTES + length;
    }

    /**
     * Copies the entries that end after {@code afterSequence}, and returns the last sequence number in them, or else
     * {@code afterSequence}. They exceed {@code maxBytes} only if the first one does.
     */
    final long copyEntries(long afterSequence, int maxBytes, ByteWriter writer) {
        int first = findEntryAfter(afterSequence);
        int next = first;
        long lastSequence = afterSequence;
        while (next < end && (next == first || getNextEntry(next) - first <= maxBytes)) {
            lastSequence = getLastSequence(next);
            next = getNextEntry(next);
        }
        copyRange(first, next, writer);
        return lastSequence;
    }

    final void copyAllEntries(ByteWriter writer) {
        copyRange(start, end, writer);
    }

    /** Removes the entries that end at or before {@code sequence}, and gives up unused capacity above {@code keptBytes}. */
    final void removeEntries(long sequence, int keptBytes) {
        start = findEntryAfter(sequence);
        if (start == end) {
            start = 0;
            end = 0;
        }
        if (capacity > Math.max(keptBytes, MIN_CAPACITY) && getMemoryBytes() < capacity / 8) {
            moveEntries(capacity / 2);
        }
    }

    @Override
    public final void close() {
        if (block != null) {
            NativeMemory.free(block);
        }
        block = null;
        capacity = 0;
        start = 0;
        end = 0;
    }

    /** Leaves a quarter of the block free, so that a byte is moved at most three times on average. */
    private void resizeFor(int requiredBytes) {
        int newCapacity = Math.max(capacity, MIN_CAPACITY);
        while (requiredBytes > newCapacity - newCapacity / 4) {
            newCapacity = Math.multiplyExact(newCapacity, 2);
        }
        moveEntries(newCapacity);
    }

    private void moveEntries(int newCapacity) {
        int size = getMemoryBytes();
        MemorySegment target = block != null && newCapacity == capacity ? block : NativeMemory.allocate(newCapacity);
        if (block != null) {
            MemorySegment.copy(block, start, target, 0, size);
            if (newCapacity != capacity) {
                NativeMemory.free(block);
            }
        }
        block = target;
        address = target.address();
        capacity = newCapacity;
        start = 0;
        end = size;
    }

    private void copyRange(int from, int to, ByteWriter writer) {
        int offset = writer.reserveBytes(to - from);
        if (to > from) {
            RawMemory.getBytes(address + from, writer.getArray(), offset, to - from);
        }
    }

    private int findEntryAfter(long sequence) {
        int entry = start;
        while (entry < end && getLastSequence(entry) <= sequence) {
            entry = getNextEntry(entry);
        }
        return entry;
    }

    private int getNextEntry(int entry) {
        return entry + PREFIX_BYTES + RawMemory.getInt(address + entry);
    }

    private long getLastSequence(int entry) {
        return RawMemory.getLong(address + entry + Integer.BYTES);
    }
}
