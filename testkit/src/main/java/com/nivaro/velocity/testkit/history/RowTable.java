package com.nivaro.velocity.testkit.history;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Fixed-width rows of integers, initially zero. They are off-heap, so the length of a run does not depend on the heap
 * size. Any thread may add a row; callers order their accesses to one row.
 */
final class RowTable {
    private static final int CHUNK_BITS = 14;

    private static final int CHUNK_ROW_COUNT = 1 << CHUNK_BITS;

    private final Arena arena;
    private final int rowBytes;
    private final AtomicReferenceArray<MemorySegment> chunks =
            new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - CHUNK_BITS));
    private final AtomicInteger rowCount = new AtomicInteger();

    /** A signed integer of 1, 4 or 8 bytes at a fixed offset in each row. */
    record Column(int offset, int byteCount) {
        static Column createFirst(int byteCount) {
            return new Column(0, byteCount);
        }

        Column createNext(int nextByteCount) {
            return new Column(offset + byteCount, nextByteCount);
        }
    }

    RowTable(Arena arena, Column lastColumn) {
        this.arena = arena;
        this.rowBytes = lastColumn.offset() + lastColumn.byteCount();
    }

    int addRow() {
        int row = rowCount.getAndUpdate(Math::incrementExact);
        int chunkIndex = row >>> CHUNK_BITS;
        if (chunks.get(chunkIndex) == null) {
            allocateChunk(chunkIndex);
        }
        return row;
    }

    /** Allocates the next two chunks, so that their page faults do not delay the threads that add rows. */
    void reserveRows() {
        int firstIndex = getRowCount() >>> CHUNK_BITS;
        IntStream.range(firstIndex, Math.min(firstIndex + 3, chunks.length())).forEach(this::allocateChunk);
    }

    private synchronized void allocateChunk(int chunkIndex) {
        if (chunks.get(chunkIndex) == null) {
            chunks.set(chunkIndex, arena.allocate((long) rowBytes * CHUNK_ROW_COUNT));
        }
    }

    int getRowCount() {
        return rowCount.get();
    }

    IntStream streamRows() {
        return IntStream.range(0, getRowCount());
    }

    long getByteCount() {
        return (long) getRowCount() * rowBytes;
    }

    long get(int row, Column column) {
        MemorySegment chunk = chunks.get(row >>> CHUNK_BITS);
        long offset = getOffset(row, column);
        return switch (column.byteCount()) {
            case Byte.BYTES -> chunk.get(ValueLayout.JAVA_BYTE, offset);
            case Integer.BYTES -> chunk.get(ValueLayout.JAVA_INT_UNALIGNED, offset);
            default -> chunk.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
        };
    }

    int getInt(int row, Column column) {
        return Math.toIntExact(get(row, column));
    }

    void set(int row, Column column, long value) {
        MemorySegment chunk = chunks.get(row >>> CHUNK_BITS);
        long offset = getOffset(row, column);
        switch (column.byteCount()) {
            case Byte.BYTES -> chunk.set(ValueLayout.JAVA_BYTE, offset, (byte) value);
            case Integer.BYTES -> chunk.set(ValueLayout.JAVA_INT_UNALIGNED, offset, Math.toIntExact(value));
            default -> chunk.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, value);
        }
    }

    private long getOffset(int row, Column column) {
        return (long) (row & (CHUNK_ROW_COUNT - 1)) * rowBytes + column.offset();
    }
}
