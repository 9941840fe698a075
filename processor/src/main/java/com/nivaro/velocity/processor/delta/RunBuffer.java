package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A FIFO of {@linkplain RunEntry entries} in one block of native memory. */
final class RunBuffer implements AutoCloseable {
    private static final int MIN_CAPACITY = 1024;

    private @Nullable MemorySegment block;
    private long address;
    private int capacity;
    private int start;
    private int end;

    int getSizeBytes() {
        return end - start;
    }

    /** Adds the whole entries in a range of {@code array}. */
    void addEntries(byte[] array, int offset, int length) {
        if (end + length > capacity) {
            makeRoom(getSizeBytes() + length);
        }
        if (length > 0) {
            RawMemory.putBytes(address + end, array, offset, length);
            end += length;
        }
    }

    /** Returns the destination of the first entry, which must exist. */
    int getFirstDestination() {
        return getDestination(start);
    }

    /** Removes the first entry, which must exist, and copies it to {@code writer}. Returns its last sequence number. */
    long takeFirstEntry(ByteWriter writer) {
        long lastSequence = getLastSequence(start);
        copyRange(start, getNextEntry(start), writer);
        start = getNextEntry(start);
        return lastSequence;
    }

    /** Removes entries from the front for as long as they end at or before the sequence number of their destination. */
    void removeTrimmedEntries(long[] trimmedSequences) {
        while (start < end && getLastSequence(start) <= trimmedSequences[getDestination(start)]) {
            start = getNextEntry(start);
        }
    }

    /**
     * Copies the entries for {@code destination} that end after {@code afterSequence}. Returns false if it has stopped
     * before one that would take a {@code writer} that is not empty beyond {@code maxBytes}.
     */
    boolean copyEntries(int destination, long afterSequence, int maxBytes, ByteWriter writer) {
        for (int entry = start; entry < end; entry = getNextEntry(entry)) {
            if (getDestination(entry) == destination && getLastSequence(entry) > afterSequence) {
                if (!writer.isEmpty() && getNextEntry(entry) - entry > maxBytes - writer.getSize()) {
                    return false;
                }
                copyRange(entry, getNextEntry(entry), writer);
            }
        }
        return true;
    }

    /** Adds the content to {@code parts} in small arrays, which stay off the collector's path for large objects. */
    void copyContent(List<byte[]> parts) {
        for (int offset = start; offset < end; offset += Outbox.BLOCK_BYTES) {
            parts.add(RawMemory.getBytes(address + offset, Math.min(Outbox.BLOCK_BYTES, end - offset)));
        }
    }

    /** Gives up capacity that is far above the size. */
    void shrinkBlock() {
        if (start == end) {
            close();
        } else if (capacity > MIN_CAPACITY && getSizeBytes() < capacity / 8) {
            moveEntries(capacity / 2);
        }
    }

    /** Frees the memory. The buffer can be used again. */
    @Override
    public void close() {
        if (block != null) {
            NativeMemory.free(block);
        }
        block = null;
        capacity = 0;
        start = 0;
        end = 0;
    }

    /** Leaves a quarter of the block free, so that a byte is moved at most three times on average. */
    private void makeRoom(int requiredBytes) {
        int newCapacity = Math.max(capacity, MIN_CAPACITY);
        while (requiredBytes > newCapacity - newCapacity / 4) {
            newCapacity = Math.multiplyExact(newCapacity, 2);
        }
        moveEntries(newCapacity);
    }

    private void moveEntries(int newCapacity) {
        int size = getSizeBytes();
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
        RawMemory.getBytes(address + from, writer.getArray(), offset, to - from);
    }

    private int getNextEntry(int entry) {
        return entry + RawMemory.getInt(address + entry);
    }

    private int getDestination(int entry) {
        return RawMemory.getChar(address + entry + RunEntry.DESTINATION_OFFSET);
    }

    private long getLastSequence(int entry) {
        return RawMemory.getLong(address + entry + RunEntry.LAST_SEQUENCE_OFFSET);
    }
}
