package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.KeyBucket.EMPTY_TAG;
import static com.nivaro.velocity.processor.window.KeyBucket.encodeTag;
import static com.nivaro.velocity.processor.window.KeyBucket.getSlot;
import static com.nivaro.velocity.processor.window.KeyBucket.getTag;
import static com.nivaro.velocity.processor.window.KeyBucket.matchTags;
import static com.nivaro.velocity.processor.window.SegmentDirectory.getPosition;

import com.nivaro.velocity.processor.window.tree.KeyRecord;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SlotContents;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to the slots of their {@link KeyRecord}s by extendible hashing, so that growing or shrinking rehashes at most
 * two segments of 64 KiB. A tag's position selects the segment, and its mixed bits start linear probing among the
 * segment's {@link KeyBucket}s. A slot's address is valid until the next insertion or sweep.
 */
final class KeyTable {
    static final long NOT_FOUND = 0;

    private static final int MIN_SEGMENT_BYTES = 256;
    private static final int MAX_SEGMENT_BYTES = SlabAllocator.MAX_BLOCK_BYTES;

    /** Freeing a key's block can take several cache misses, so a sweep stops soon after this many keys. */
    private static final int REMOVALS_PER_SWEEP = 128;

    private final SlabAllocator allocator;
    private final SlotContents contents;

    /** Has no segment while there is no key. */
    private final SegmentDirectory directory;

    /** Common to all segments; less than the maximum only while there is one. */
    private int segmentBytes;

    private long keyCount;

    KeyTable(SlabAllocator allocator, SlotContents contents) {
        this.allocator = allocator;
        this.contents = contents;
        directory = new SegmentDirectory(allocator);
    }

    long getKeyCount() {
        return keyCount;
    }

    void prefetchBuckets(int[] hashes, int hashCount, Prefetcher prefetcher) {
        if (keyCount == 0) {
            return;
        }
        for (int index = 0; index < hashCount; index++) {
            int tag = encodeTag(hashes[index]);
            long bucket = directory.getAddress(getPosition(tag)) + getHomeOffset(tag);
            prefetcher.queueWord(bucket);
            prefetcher.queueWord(bucket + KeyBucket.BYTES / 2);
        }
    }

    /** Returns the first slot that has this hash, or {@link #NOT_FOUND}. */
    long findSlotByHash(int hash) {
        return findSlot(hash, null, 0, 0);
    }

    /** Returns the slot of a key, or {@link #NOT_FOUND}. A null {@code array} matches every key that has the hash. */
    long findSlot(int hash, byte @Nullable [] array, int keyOffset, int length) {
        if (keyCount == 0) {
            return NOT_FOUND;
        }
        int tag = encodeTag(hash);
        long segment = directory.getAddress(getPosition(tag));
        int homeOffset = getHomeOffset(tag);
        int offset = homeOffset;
        do {
            long bucket = segment + offset;
            for (int matches = matchTags(bucket, tag); matches != 0; matches &= matches - 1) {
                long slot = getSlot(bucket, Integer.numberOfTrailingZeros(matches));
                if (array == null || KeyRecord.hasKey(slot, array, keyOffset, length)) {
                    return slot;
                }
            }
            if (!KeyBucket.hasOverflow(bucket)) {
                break;
            }
            offset = getNextOffset(offset);
        } while (offset != homeOffset);
        return NOT_FOUND;
    }

    /** Returns a slot for an absent key. The caller must create its record. */
    long insertSlot(int hash) {
        if (keyCount == 0) {
            segmentBytes = MIN_SEGMENT_BYTES;
            directory.installSegment(0, 0, segmentBytes);
        }
        int tag = encodeTag(hash);
        while (directory.getKeyCount(getPosition(tag)) >= getMaxKeysPerSegment()) {
            growSegment(directory.getFirstPosition(getPosition(tag)));
        }
        keyCount++;
        return claimSlot(tag);
    }

    /**
     * Removes the expired keys of the segment that covers {@code position}, and merges it if it is sparse. Returns the
     * position after that segment, or {@code position} if it stopped early. The table must have a key.
     */
    long sweepSegment(long position, long cutoff) {
        long endPosition = directory.getFirstPosition(position) + directory.getPositionCount(position);
        long address = directory.getAddress(position);
        int removedCount = 0;
        for (int offset = 0; offset < segmentBytes && removedCount < REMOVALS_PER_SWEEP; offset += KeyBucket.BYTES) {
            for (int index = 0; index < KeyBucket.SLOT_COUNT; index++) {
                if (KeyBucket.isExpired(address + offset, index, cutoff)) {
                    removeKey(address, offset, index);
                    removedCount++;
                }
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

    /**
     * Writes the {@code i32} hash and the sized key of each slot of the segment that covers {@code position}, and returns
     * the position after that segment.
     */
    long copySegmentKeys(long position, ByteWriter writer) {
        if (keyCount == 0) {
            return SegmentDirectory.POSITION_COUNT;
        }
        long address = directory.getAddress(position);
        for (long bucket = address; bucket < address + segmentBytes; bucket += KeyBucket.BYTES) {
            for (int index = 0; index < KeyBucket.SLOT_COUNT; index++) {
                if (getTag(bucket, index) != EMPTY_TAG) {
                    KeyRecord.writeKey(getSlot(bucket, index), writer.writeInt(getTag(bucket, index)));
                }
            }
        }
        return directory.getFirstPosition(position) + directory.getPositionCount(position);
    }

    private int getMaxKeysPerSegment() {
        return segmentBytes / KeyBucket.BYTES * KeyBucket.SLOT_COUNT * 4 / 5;
    }

    /** The keys of a segment share the high bits of their tags, so a multiplication moves the low bits up. */
    private int getHomeOffset(int tag) {
        return (int) ((Integer.toUnsignedLong(tag * 0x9E3779B9) * segmentBytes) >>> Integer.SIZE) & -KeyBucket.BYTES;
    }

    private int getNextOffset(int offset) {
        return (offset + KeyBucket.BYTES) & (segmentBytes - 1);
    }

    private long claimSlot(int tag) {
        long position = getPosition(tag);
        long segment = directory.getAddress(position);
        int offset = getHomeOffset(tag);
        for (; matchTags(segment + offset, EMPTY_TAG) == 0; offset = getNextOffset(offset)) {
            KeyBucket.addOverflow(segment + offset, 1);
        }
        int index = Integer.numberOfTrailingZeros(matchTags(segment + offset, EMPTY_TAG));
        KeyBucket.setTag(segment + offset, index, tag);
        directory.addKeyCount(position, 1);
        return getSlot(segment + offset, index);
    }

    private void removeKey(long segment, int bucketOffset, int index) {
        long bucket = segment + bucketOffset;
        contents.freeEntries(getSlot(bucket, index));
        for (int offset = getHomeOffset(getTag(bucket, index));
                offset != bucketOffset;
                offset = getNextOffset(offset)) {
            KeyBucket.addOverflow(segment + offset, -1);
        }
        KeyBucket.setTag(bucket, index, EMPTY_TAG);
    }

    private void growSegment(long firstPosition) {
        long handle = directory.getHandle(firstPosition);
        int previousBytes = segmentBytes;
        if (segmentBytes < MAX_SEGMENT_BYTES) {
            segmentBytes *= 2;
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
        rehashSegment(handle, segmentBytes);
        rehashSegment(siblingHandle, segmentBytes);
    }

    /** Moves the keys of a segment that has left the directory to its replacements, and frees it. */
    private void rehashSegment(long handle, int byteCount) {
        long address = SlabAllocator.getAddress(handle);
        for (long bucket = address; bucket < address + byteCount; bucket += KeyBucket.BYTES) {
            for (int index = 0; index < KeyBucket.SLOT_COUNT; index++) {
                if (getTag(bucket, index) != EMPTY_TAG) {
                    long slot = claimSlot(getTag(bucket, index));
                    putLong(slot, getLong(getSlot(bucket, index)));
                    putLong(slot + Long.BYTES, getLong(getSlot(bucket, index) + Long.BYTES));
                }
            }
        }
        allocator.freeBlock(handle);
    }
}
