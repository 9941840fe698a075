package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.KeySlot.getHash;
import static com.nivaro.velocity.processor.window.KeySlot.getTag;
import static com.nivaro.velocity.processor.window.SegmentDirectory.getPosition;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SlotContents;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Maps keys to {@code EntrySequence} addresses by extendible hashing, so that growing or shrinking rehashes at most two
 * segments of 64 KiB. A hash's position selects the segment, and its mixed bits start linear probing within it. An
 * address is valid until the next insertion or sweep.
 */
final class KeyTable {
    static final long NOT_FOUND = 0;

    private static final int MIN_SEGMENT_BYTES = 256;
    private static final int MAX_SEGMENT_BYTES = SlabAllocator.MAX_BLOCK_BYTES;

    /** Freeing a key's block can take several cache misses, so a sweep stops soon after this many keys. */
    private static final int REMOVALS_PER_SWEEP = 128;

    /** Two cache lines, or rarely three, which cover most probe sequences. */
    private static final int PREFETCHED_BYTES = 2 * KeySlot.BYTES;

    private final SlabAllocator allocator;
    private final BlockCache blocks;
    private final SlotContents sequences;

    /** Has no segment while there is no key. */
    private final SegmentDirectory directory;

    /** Common to all segments; less than the maximum only while there is one. */
    private int segmentBytes;

    /** The number of whole slots in {@link #segmentBytes}. */
    private int slotCount;

    private long keyCount;

    KeyTable(SlabAllocator allocator, BlockCache blocks, SlotContents sequences) {
        this.allocator = allocator;
        this.blocks = blocks;
        this.sequences = sequences;
        directory = new SegmentDirectory(allocator);
    }

    long getKeyCount() {
        return keyCount;
    }

    void prefetchSlots(int[] hashes, int hashCount, Prefetcher prefetcher) {
        if (keyCount == 0) {
            return;
        }
        for (int index = 0; index < hashCount; index++) {
            int homeOffset = Math.min(getHomeOffset(hashes[index]), getEndOffset() - PREFETCHED_BYTES);
            prefetcher.queueRange(directory.getAddress(getPosition(hashes[index])) + homeOffset, PREFETCHED_BYTES);
        }
    }

    /** Returns the first slot that has this hash, or {@link #NOT_FOUND}. */
    long findSlotByHash(int hash) {
        if (keyCount == 0) {
            return NOT_FOUND;
        }
        long segment = directory.getAddress(getPosition(hash));
        for (int offset = getHomeOffset(hash); getTag(segment + offset) != 0; offset = getNextOffset(offset)) {
            if (getHash(getTag(segment + offset)) == hash) {
                return segment + offset;
            }
        }
        return NOT_FOUND;
    }

    long findSequence(int hash, byte[] array, int keyOffset, int length) {
        if (keyCount == 0) {
            return NOT_FOUND;
        }
        long expectedTag = KeySlot.encodeTag(hash, array, keyOffset, length);
        long segment = directory.getAddress(getPosition(hash));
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
            setSegmentBytes(MIN_SEGMENT_BYTES);
            directory.installSegment(0, 0, segmentBytes);
        }
        while (directory.getKeyCount(getPosition(hash)) >= getMaxKeysPerSegment()) {
            growSegment(directory.getFirstPosition(getPosition(hash)));
        }
        long slot = claimSlot(hash);
        KeySlot.storeKey(slot, KeySlot.encodeTag(hash, array, keyOffset, length), array, keyOffset, length, blocks);
        keyCount++;
        return slot + KeySlot.SEQUENCE_OFFSET;
    }

    /**
     * Removes the expired keys of the segment that covers {@code position}, and merges it if it is sparse. Returns the
     * position after that segment, or {@code position} if it stopped early. The table must have a key.
     */
    long sweepSegment(long position, long cutoff) {
        long endPosition = directory.getFirstPosition(position) + directory.getPositionCount(position);
        long address = directory.getAddress(position);
        int removedCount = 0;
        for (int offset = 0; offset < getEndOffset() && removedCount < REMOVALS_PER_SWEEP; offset += KeySlot.BYTES) {
            long slot = address + offset;
            while (KeySlot.isExpired(slot, cutoff)) {
                sequences.freeEntries(slot + KeySlot.SEQUENCE_OFFSET);
                KeySlot.freeKey(slot, blocks);
                removeSlot(address, offset);
                removedCount++;
            }
        }
        directory.addKeyCount(position, -removedCount);
        keyCount -= removedCount;
        if (keyCount == 0) {
            directory.clearDirectory();
        } else if (removedCount >= REMOVALS_PER_SWEEP) {
            return position;
        } else {
            mergeSparseSegments(directory.getFirstPosition(position));
        }
        return endPosition;
    }

    /** Writes the keys of the segment that covers {@code position}, and returns the position after that segment. */
    long copySegmentKeys(long position, ByteWriter writer) {
        if (keyCount == 0) {
            return SegmentDirectory.POSITION_COUNT;
        }
        long address = directory.getAddress(position);
        for (long slot = address; slot < address + getEndOffset(); slot += KeySlot.BYTES) {
            if (getTag(slot) != 0) {
                KeySlot.writeKey(slot, writer);
            }
        }
        return directory.getFirstPosition(position) + directory.getPositionCount(position);
    }

    private void setSegmentBytes(int byteCount) {
        segmentBytes = byteCount;
        slotCount = byteCount / KeySlot.BYTES;
    }

    private int getEndOffset() {
        return slotCount * KeySlot.BYTES;
    }

    private int getMaxKeysPerSegment() {
        return slotCount * 3 / 4;
    }

    /** The keys of a segment share the high bits of their hashes, so a multiplication moves the low bits up. */
    private int getHomeOffset(int hash) {
        return (int) ((Integer.toUnsignedLong(hash * 0x9E3779B9) * slotCount) >>> Integer.SIZE) * KeySlot.BYTES;
    }

    private int getNextOffset(int offset) {
        return offset + KeySlot.BYTES == getEndOffset() ? 0 : offset + KeySlot.BYTES;
    }

    private int getProbeDistance(int fromOffset, int toOffset) {
        return toOffset >= fromOffset ? toOffset - fromOffset : toOffset - fromOffset + getEndOffset();
    }

    private long claimSlot(int hash) {
        long position = getPosition(hash);
        long address = directory.getAddress(position);
        int offset = getHomeOffset(hash);
        while (getTag(address + offset) != 0) {
            offset = getNextOffset(offset);
        }
        directory.addKeyCount(position, 1);
        return address + offset;
    }

    /** Deletes by backward shift, which leaves no tombstone. */
    private void removeSlot(long address, int emptyOffset) {
        KeySlot.clearSlot(address + emptyOffset);
        for (int offset = getNextOffset(emptyOffset); getTag(address + offset) != 0; offset = getNextOffset(offset)) {
            int homeOffset = getHomeOffset(getHash(getTag(address + offset)));
            if (getProbeDistance(homeOffset, offset) >= getProbeDistance(emptyOffset, offset)) {
                KeySlot.moveSlot(address + offset, address + emptyOffset);
                emptyOffset = offset;
            }
        }
    }

    private void growSegment(long firstPosition) {
        long handle = directory.getHandle(firstPosition);
        int previousBytes = getEndOffset();
        if (segmentBytes < MAX_SEGMENT_BYTES) {
            setSegmentBytes(2 * segmentBytes);
            directory.installSegment(0, 0, segmentBytes);
        } else {
            int depth = directory.getDepth(firstPosition) + 1;
            directory.installSegment(firstPosition, depth, segmentBytes);
            directory.installSegment(firstPosition + directory.getPositionCount(firstPosition), depth, segmentBytes);
        }
        rehashSegment(handle, previousBytes);
    }

    /** Merges once per call, which bounds the work; successive sweeps continue. */
    private void mergeSparseSegments(long firstPosition) {
        int depth = directory.getDepth(firstPosition);
        long siblingPosition = firstPosition ^ directory.getPositionCount(firstPosition);
        if (depth == 0
                || directory.getDepth(siblingPosition) != depth
                || directory.getKeyCount(firstPosition) + directory.getKeyCount(siblingPosition)
                        > getMaxKeysPerSegment() / 2) {
            return;
        }
        long handle = directory.getHandle(firstPosition);
        long siblingHandle = directory.getHandle(siblingPosition);
        directory.installSegment(Math.min(firstPosition, siblingPosition), depth - 1, segmentBytes);
        rehashSegment(handle, getEndOffset());
        rehashSegment(siblingHandle, getEndOffset());
    }

    /** Moves the keys of a segment that has left the directory to its replacements, and frees it. */
    private void rehashSegment(long handle, int byteCount) {
        long address = SlabAllocator.getAddress(handle);
        for (long slot = address; slot < address + byteCount; slot += KeySlot.BYTES) {
            if (getTag(slot) != 0) {
                KeySlot.moveSlot(slot, claimSlot(getHash(getTag(slot))));
            }
        }
        allocator.freeBlock(handle);
    }
}
