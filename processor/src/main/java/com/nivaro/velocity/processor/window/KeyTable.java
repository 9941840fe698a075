package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.KeySlot.getHash;
import static com.nivaro.velocity.processor.window.KeySlot.getTag;
import static com.nivaro.velocity.processor.window.SlabAllocator.getAddress;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;

/**
 * Maps keys to {@link EntrySequence} addresses by extendible hashing, so that growing or shrinking rehashes at most two
 * segments of 64 KiB. A hash's position selects the segment, and its low bits start linear probing within it. An
 * address is valid until the next insertion or sweep.
 */
final class KeyTable {
    /** Positions are in {@code [0, POSITION_COUNT)}; a segment of depth d covers {@code POSITION_COUNT >> d} of them. */
    static final long POSITION_COUNT = 1L << 32;

    static final long NOT_FOUND = 0;

    private static final int MIN_SEGMENT_BYTES = 8 * KeySlot.BYTES;
    private static final int MAX_SEGMENT_BYTES = SlabAllocator.MAX_BLOCK_BYTES;
    private static final int MAX_DEPTH = 22;

    private final SlabAllocator allocator;
    private final EntrySequence sequences;

    /** Indexed by the top {@link #directoryDepth} bits of a position. Empty while there is no key. */
    private Segment[] directory = {};

    /** The address of each element of {@link #directory}, which saves lookups a dependent load. */
    private long[] segmentAddresses = {};

    private int directoryDepth;

    /** Common to all segments; less than the maximum only while there is one. */
    private int segmentBytes;

    private long keyCount;

    private static final class Segment {
        final long handle;
        final long firstPosition;
        final int depth;
        int keyCount;

        Segment(long handle, long firstPosition, int depth) {
            this.handle = handle;
            this.firstPosition = firstPosition;
            this.depth = depth;
        }

        long getPositionCount() {
            return POSITION_COUNT >> depth;
        }
    }

    KeyTable(SlabAllocator allocator, EntrySequence sequences) {
        this.allocator = allocator;
        this.sequences = sequences;
    }

    long getKeyCount() {
        return keyCount;
    }

    void prefetchSlot(int hash, Prefetcher prefetcher) {
        if (keyCount > 0) {
            long segment = getSegmentAddress(hash);
            prefetcher.queueAddress(segment + getHomeOffset(hash));
            prefetcher.queueAddress(segment + wrapOffset(getHomeOffset(hash) + 2 * KeySlot.BYTES));
        }
    }

    /** Queues the blocks of the first key that has this hash. */
    void prefetchBlocks(int hash, boolean includesSum, Prefetcher prefetcher) {
        if (keyCount == 0) {
            return;
        }
        long segment = getSegmentAddress(hash);
        for (int offset = getHomeOffset(hash); getTag(segment + offset) != 0; offset = getNextOffset(offset)) {
            if (getHash(getTag(segment + offset)) == hash) {
                KeySlot.prefetchKey(segment + offset, prefetcher);
                EntrySequence.prefetchEntries(segment + offset + KeySlot.SEQUENCE_OFFSET, includesSum, prefetcher);
                return;
            }
        }
    }

    long findSequence(int hash, byte[] array, int keyOffset, int length) {
        if (keyCount == 0) {
            return NOT_FOUND;
        }
        long expectedTag = KeySlot.encodeTag(hash, array, keyOffset, length);
        long segment = getSegmentAddress(hash);
        for (int offset = getHomeOffset(hash); ; offset = getNextOffset(offset)) {
            long tag = getTag(segment + offset);
            if (tag == expectedTag && KeySlot.hasKey(segment + offset, array, keyOffset, length)) {
                return segment + offset + KeySlot.SEQUENCE_OFFSET;
            }
            if (tag == 0) {
                return NOT_FOUND;
            }
        }
    }

    /** Inserts an absent key and returns its uninitialized sequence. */
    long insertKey(int hash, byte[] array, int keyOffset, int length) {
        if (keyCount == 0) {
            segmentBytes = MIN_SEGMENT_BYTES;
            directoryDepth = 0;
            directory = new Segment[1];
            segmentAddresses = new long[1];
            installSegment(0, 0);
        }
        while (getSegment(getPosition(hash)).keyCount >= getMaxKeysPerSegment()) {
            growSegment(getSegment(getPosition(hash)));
        }
        long slot = claimSlot(hash);
        KeySlot.storeKey(slot, KeySlot.encodeTag(hash, array, keyOffset, length), array, keyOffset, length, allocator);
        keyCount++;
        return slot + KeySlot.SEQUENCE_OFFSET;
    }

    /** Returns the position after the segment that covers {@code position}. */
    long getSegmentEnd(long position) {
        if (keyCount == 0) {
            return POSITION_COUNT;
        }
        return getSegment(position).firstPosition + getSegment(position).getPositionCount();
    }

    /** Removes the expired keys of the segment that covers {@code position}, and merges it if it is sparse. */
    void sweepSegment(long position, long cutoff) {
        if (keyCount == 0) {
            return;
        }
        Segment segment = getSegment(position);
        long address = getAddress(segment.handle);
        for (int offset = 0; offset < segmentBytes; offset += KeySlot.BYTES) {
            long slot = address + offset;
            while (getTag(slot) != 0 && EntrySequence.isExpired(slot + KeySlot.SEQUENCE_OFFSET, cutoff)) {
                sequences.freeEntries(slot + KeySlot.SEQUENCE_OFFSET);
                KeySlot.freeKey(slot, allocator);
                removeSlot(address, offset);
                segment.keyCount--;
                keyCount--;
            }
        }
        mergeSparseSegments(segment);
        if (keyCount == 0) {
            freeSegments();
        }
    }

    /**
     * Maps the hash u in [0, 1) to (2u + u * u) / 3. Keys are then twice as dense at the first position as at the last,
     * so segments fill at different times and the table grows smoothly instead of doubling at once.
     */
    private static long getPosition(int hash) {
        long fraction = Integer.toUnsignedLong(hash);
        return ((2 * fraction + ((fraction * fraction) >>> 32)) * 0x5555_5555L) >>> 32;
    }

    private int getDirectoryIndex(long position) {
        return (int) (position >>> (Integer.SIZE - directoryDepth));
    }

    private Segment getSegment(long position) {
        return directory[getDirectoryIndex(position)];
    }

    private long getSegmentAddress(int hash) {
        return segmentAddresses[getDirectoryIndex(getPosition(hash))];
    }

    private int getMaxKeysPerSegment() {
        return segmentBytes / KeySlot.BYTES * 3 / 4;
    }

    private int getHomeOffset(int hash) {
        return wrapOffset(hash * KeySlot.BYTES);
    }

    private int getNextOffset(int offset) {
        return wrapOffset(offset + KeySlot.BYTES);
    }

    private int wrapOffset(int offset) {
        return offset & (segmentBytes - 1);
    }

    private long claimSlot(int hash) {
        Segment segment = getSegment(getPosition(hash));
        long address = getAddress(segment.handle);
        int offset = getHomeOffset(hash);
        while (getTag(address + offset) != 0) {
            offset = getNextOffset(offset);
        }
        segment.keyCount++;
        return address + offset;
    }

    /** Deletes by backward shift, which leaves no tombstone. */
    private void removeSlot(long address, int emptyOffset) {
        KeySlot.clearSlot(address + emptyOffset);
        for (int offset = getNextOffset(emptyOffset); getTag(address + offset) != 0; offset = getNextOffset(offset)) {
            int homeOffset = getHomeOffset(getHash(getTag(address + offset)));
            if (wrapOffset(offset - homeOffset) >= wrapOffset(offset - emptyOffset)) {
                KeySlot.moveSlot(address + offset, address + emptyOffset);
                emptyOffset = offset;
            }
        }
    }

    private void growSegment(Segment segment) {
        int previousBytes = segmentBytes;
        if (segmentBytes < MAX_SEGMENT_BYTES) {
            segmentBytes *= 2;
            installSegment(0, 0);
        } else {
            if (segment.depth == directoryDepth) {
                doubleDirectory();
            }
            installSegment(segment.firstPosition, segment.depth + 1);
            installSegment(segment.firstPosition + segment.getPositionCount() / 2, segment.depth + 1);
        }
        rehashSegment(segment, previousBytes);
    }

    /** Merges once per call, which bounds the work; successive sweeps continue. */
    private void mergeSparseSegments(Segment segment) {
        if (segment.depth == 0) {
            return;
        }
        Segment sibling = getSegment(segment.firstPosition ^ segment.getPositionCount());
        if (sibling.depth == segment.depth && segment.keyCount + sibling.keyCount <= getMaxKeysPerSegment() / 2) {
            installSegment(segment.firstPosition & sibling.firstPosition, segment.depth - 1);
            rehashSegment(segment, segmentBytes);
            rehashSegment(sibling, segmentBytes);
        }
    }

    private void doubleDirectory() {
        if (directoryDepth == MAX_DEPTH) {
            throw new IllegalStateException("keyCount=%d needs a depth above %d".formatted(keyCount, MAX_DEPTH));
        }
        directoryDepth++;
        directory = Arrays.copyOf(directory, 1 << directoryDepth);
        segmentAddresses = Arrays.copyOf(segmentAddresses, directory.length);
        for (int index = directory.length - 1; index > 0; index--) {
            directory[index] = directory[index / 2];
            segmentAddresses[index] = segmentAddresses[index / 2];
        }
    }

    /** Points the directory at a new, empty segment. */
    private void installSegment(long firstPosition, int depth) {
        var segment = new Segment(allocator.allocateBlock(segmentBytes), firstPosition, depth);
        RawMemory.zeroBytes(getAddress(segment.handle), segmentBytes);
        int fromIndex = getDirectoryIndex(firstPosition);
        int toIndex = fromIndex + (1 << (directoryDepth - depth));
        Arrays.fill(directory, fromIndex, toIndex, segment);
        Arrays.fill(segmentAddresses, fromIndex, toIndex, getAddress(segment.handle));
    }

    /** Moves the keys of a segment that has left the directory to its replacements, and frees it. */
    private void rehashSegment(Segment segment, int byteCount) {
        long address = getAddress(segment.handle);
        for (long slot = address; slot < address + byteCount; slot += KeySlot.BYTES) {
            if (getTag(slot) != 0) {
                KeySlot.moveSlot(slot, claimSlot(getHash(getTag(slot))));
            }
        }
        allocator.freeBlock(segment.handle);
    }

    private void freeSegments() {
        for (long position = 0;
                position < POSITION_COUNT;
                position += getSegment(position).getPositionCount()) {
            allocator.freeBlock(getSegment(position).handle);
        }
        directory = new Segment[0];
        segmentAddresses = new long[0];
    }
}
