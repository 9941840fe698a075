package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the blocks of one destination that have left memory as {@linkplain OutboxRecord records}. They are
 * numbered from 0. It keeps a mark at the end of only some, so its size is logarithmic in the backlog, and a {@link
 * BlockSearch} finds a block between two marks.
 */
final class SpilledBlocks {
    /** The distance between marks is at most this fraction of the backlog. */
    private static final int MARK_DISTANCE_DIVISOR = 8;

    /** The end of the first {@code blockCount} blocks. No later block was spilled before {@code sourceOffset}. */
    private record Mark(long blockCount, long lastSequence, long sourceOffset, long totalBytes) {
        static Mark read(ByteReader reader) {
            return new Mark(reader.readCounter(), reader.readCounter(), reader.readCounter(), reader.readCounter());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(blockCount).writeVarLong(lastSequence);
            writer.writeVarLong(sourceOffset).writeVarLong(totalBytes);
        }
    }

    /** The blocks up to the first mark are trimmed, and the last mark is at the last block. */
    private final List<Mark> marks = new ArrayList<>(List.of(new Mark(0, 0, 0, 0)));

    /** The block after the one that was read last, which a destination that catches up needs next. */
    long nextReadBlock;

    static SpilledBlocks read(ByteReader reader) {
        SpilledBlocks blocks = new SpilledBlocks();
        List<Mark> marks = reader.readList(Mark::read);
        if (marks.isEmpty() || marks.getFirst().totalBytes > marks.getLast().totalBytes) {
            throw new MalformedDataException("the outbox has invalid marks=%s".formatted(marks));
        }
        blocks.marks.clear();
        blocks.marks.addAll(marks);
        return blocks;
    }

    void write(ByteWriter writer) {
        writer.writeList(marks, Mark::write);
    }

    long getLastSequence() {
        return marks.getLast().lastSequence;
    }

    /** Returns an upper bound of the size of the blocks that are not trimmed, which is 0 if there are none. */
    long getSizeBytes() {
        return marks.getLast().totalBytes - marks.getFirst().totalBytes;
    }

    /** Returns an offset such that all blocks that were spilled at or before it are trimmed. */
    long getTrimmedOffset() {
        return marks.size() == 1 ? Long.MAX_VALUE : marks.getFirst().sourceOffset - 1;
    }

    /** Returns the number of the new block. */
    long addBlock(long lastSequence, long sourceOffset, int sizeBytes) {
        Mark last = marks.getLast();
        if (marks.size() == 1) {
            marks.set(0, new Mark(last.blockCount, last.lastSequence, sourceOffset, last.totalBytes));
        } else if ((last.blockCount - marks.get(marks.size() - 2).blockCount) * MARK_DISTANCE_DIVISOR
                < last.blockCount - marks.getFirst().blockCount) {
            marks.removeLast();
        }
        marks.add(new Mark(last.blockCount + 1, lastSequence, sourceOffset, last.totalBytes + sizeBytes));
        return last.blockCount;
    }

    void trimBlocks(long sequence) {
        marks.subList(0, findMarkAfter(sequence) - 1).clear();
    }

    /** Returns a search for the block with the delta after {@code sequence}, which precedes {@link #getLastSequence}. */
    BlockSearch createSearch(int destination, long sequence) {
        int index = findMarkAfter(sequence);
        return new BlockSearch(
                this, destination, sequence, marks.get(index - 1).blockCount, marks.get(index).blockCount - 1);
    }

    private int findMarkAfter(long sequence) {
        int index = 1;
        while (index < marks.size() && marks.get(index).lastSequence <= sequence) {
            index++;
        }
        return index;
    }
}
