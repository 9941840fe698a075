package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.KeyBucket.EMPTY_TAG;
import static com.nivaro.velocity.processor.window.KeyBucket.encodeTag;
import static com.nivaro.velocity.processor.window.KeyBucket.getId;
import static com.nivaro.velocity.processor.window.KeyBucket.matchTags;
import static com.nivaro.velocity.processor.window.KeyBucket.matchUsedSlots;
import static com.nivaro.velocity.processor.window.SegmentDirectory.getPosition;
import static java.lang.Integer.numberOfTrailingZeros;

import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps hashes to record ids by extendible hashing, so that growing or shrinking rehashes at most two segments of 64 KiB.
 * A tag's position selects the segment, and its mixed bits start linear probing among the segment's {@link KeyBucket}s.
 */
public final class KeyIndex {
    public static final int NO_ID = RecordPool.NO_ID;
    public static final int IN_LATER_BUCKET = -1;

    /** The keys are ordered by their positions, which are below this number. */
    public static final long POSITION_COUNT = SegmentDirectory.POSITION_COUNT;

    /** Compares a key with that of a record. */
    public interface KeyMatcher {
        boolean hasKey(int id, WindowKey key);
    }

    private static final int MIN_SEGMENT_BYTES = 256;
    private static final int MAX_SEGMENT_BYTES = SlabAllocator.MAX_BLOCK_BYTES;

    private final SlabAllocator allocator;
    private final KeyMatcher matcher;

    /** Has no segment while there is no key. */
    private final SegmentDirectory directory;

    /** Common to all segments; less than the maximum only while there is one. */
    private int segmentBytes;

    private long keyCount;

    public KeyIndex(SlabAllocator allocator, KeyMatcher matcher) {
        this.allocator = allocator;
        this.matcher = matcher;
        directory = new SegmentDirectory(allocator);
    }

    public long getKeyCount() {
        return keyCount;
    }

    public void prefetchBucket(int hash, Prefetcher prefetcher) {
        if (keyCount > 0) {
            prefetcher.queueWord(directory.getAddress(getPosition(encodeTag(hash))) + getHomeOffset(encodeTag(hash)));
        }
    }

    /**
     * Like {@link #findKey} with no key, but accesses only the bucket of {@link #prefetchBucket}. If the hash may be in the next
     * one, it queues that and returns {@link #IN_LATER_BUCKET}.
     */
    public int findInFirstBucket(int hash, Prefetcher prefetcher) {
        if (keyCount == 0) {
            return NO_ID;
        }
        int tag = encodeTag(hash);
        long segment = directory.getAddress(getPosition(tag));
        int offset = getHomeOffset(tag);
        int slots = matchTags(segment + offset, tag);
        if (slots != 0) {
            return getId(segment + offset, numberOfTrailingZeros(slots));
        }
        if (!KeyBucket.hasOverflow(segment + offset)) {
            return NO_ID;
        }
        prefetcher.queueWord(segment + getNextOffset(offset));
        return IN_LATER_BUCKET;
    }

    /** Returns the id of a key, or {@link #NO_ID}. A null {@code key} matches every record of the hash. */
    public int findKey(int hash, @Nullable WindowKey key) {
        if (keyCount == 0) {
            return NO_ID;
        }
        int tag = encodeTag(hash);
        long segment = directory.getAddress(getPosition(tag));
        int homeOffset = getHomeOffset(tag);
        int offset = homeOffset;
        do {
            long bucket = segment + offset;
            for (int slots = matchTags(bucket, tag); slots != 0; slots &= slots - 1) {
                int id = getId(bucket, numberOfTrailingZeros(slots));
                if (key == null || matcher.hasKey(id, key)) {
                    return id;
                }
            }
            if (!KeyBucket.hasOverflow(bucket)) {
                break;
            }
            offset = getNextOffset(offset);
        } while (offset != homeOffset);
        return NO_ID;
    }

    public void insertId(int hash, int id) {
        if (keyCount == 0) {
            segmentBytes = MIN_SEGMENT_BYTES;
            directory.installSegment(0, 0, segmentBytes);
        }
        int tag = encodeTag(hash);
        while (directory.getKeyCount(getPosition(tag)) >= getMaxKeysPerSegment()) {
            growSegment(directory.getFirstPosition(getPosition(tag)));
        }
        keyCount++;
        claimSlot(tag, id);
    }

    /** Replaces an id of the index, or removes it if {@code nextId} is {@link #NO_ID}. */
    public void replaceId(int hash, int id, int nextId) {
        int tag = encodeTag(hash);
        long position = getPosition(tag);
        long segment = directory.getAddress(position);
        int offset = getHomeOffset(tag);
        while (!tryReplaceId(segment + offset, tag, id, nextId)) {
            if (!KeyBucket.hasOverflow(segment + offset)) {
                throw new IllegalStateException("the key index lacks id=%s with hash=%s".formatted(id, hash));
            }
            KeyBucket.addOverflow(segment + offset, nextId == NO_ID ? -1 : 0);
            offset = getNextOffset(offset);
        }
        if (nextId == NO_ID) {
            directory.addKeyCount(position, -1);
            if (--keyCount == 0) {
                directory.clearDirectory();
            } else {
                mergeSparseSegments(directory.getFirstPosition(position));
            }
        }
    }

    /** Writes the ids of all records of a hash to {@code ids}, as far as they fit, and returns their count. */
    public int findIds(int hash, int[] ids) {
        if (keyCount == 0) {
            return 0;
        }
        int tag = encodeTag(hash);
        long segment = directory.getAddress(getPosition(tag));
        int homeOffset = getHomeOffset(tag);
        int offset = homeOffset;
        int count = 0;
        boolean hasOverflow;
        do {
            for (int slots = matchTags(segment + offset, tag); slots != 0; slots &= slots - 1, count++) {
                if (count < ids.length) {
                    ids[count] = getId(segment + offset, numberOfTrailingZeros(slots));
                }
            }
            hasOverflow = KeyBucket.hasOverflow(segment + offset);
            offset = getNextOffset(offset);
        } while (hasOverflow && offset != homeOffset);
        return count;
    }

    /**
     * Writes the tags from {@code position} up to {@link #getSegmentEnd}, and returns their count, which is at most {@link
     * #getMaxKeysPerSegment}. A tag can replace its hash in every call.
     *
     * @param idFilter selects the keys, unless it is null
     */
    public int copyTags(long position, int[] tags, @Nullable IntPredicate idFilter) {
        int count = 0;
        long segment = directory.getAddress(position);
        for (long bucket = segment; keyCount > 0 && bucket < segment + segmentBytes; bucket += KeyBucket.BYTES) {
            for (int slots = matchUsedSlots(bucket); slots != 0; slots &= slots - 1) {
                if (idFilter != null && !idFilter.test(getId(bucket, numberOfTrailingZeros(slots)))) {
                    continue;
                }
                tags[count] = KeyBucket.getTag(bucket, numberOfTrailingZeros(slots));
                count += getPosition(tags[count]) >= position ? 1 : 0;
            }
        }
        return count;
    }

    /** Moves the segment that has {@code position} to a lower slab if it can, and returns {@link #getSegmentEnd}. */
    public long compactSegment(long position) {
        if (keyCount > 0) {
            directory.compactSegment(directory.getFirstPosition(position), segmentBytes);
        }
        return getSegmentEnd(position);
    }

    /** Returns the first position after the segment that has {@code position}. */
    public long getSegmentEnd(long position) {
        return directory.getFirstPosition(position) + directory.getPositionCount(position);
    }

    public int getMaxKeysPerSegment() {
        return segmentBytes / KeyBucket.BYTES * KeyBucket.SLOT_COUNT * 3 / 4;
    }

    private static boolean tryReplaceId(long bucket, int tag, int id, int nextId) {
        for (int slots = matchTags(bucket, tag); slots != 0; slots &= slots - 1) {
            if (getId(bucket, numberOfTrailingZeros(slots)) == id) {
                KeyBucket.setSlot(bucket, numberOfTrailingZeros(slots), nextId == NO_ID ? EMPTY_TAG : tag, nextId);
                return true;
            }
        }
        return false;
    }

    /** The keys of a segment share the high bits of their tags, so a multiplication moves the low bits up. */
    private int getHomeOffset(int tag) {
        return (int) ((Integer.toUnsignedLong(tag * 0x9E3779B9) * segmentBytes) >>> Integer.SIZE) & -KeyBucket.BYTES;
    }

    private int getNextOffset(int offset) {
        return (offset + KeyBucket.BYTES) & (segmentBytes - 1);
    }

    private void claimSlot(int tag, int id) {
        long position = getPosition(tag);
        long segment = directory.getAddress(position);
        int offset = getHomeOffset(tag);
        for (; matchTags(segment + offset, EMPTY_TAG) == 0; offset = getNextOffset(offset)) {
            KeyBucket.addOverflow(segment + offset, 1);
        }
        KeyBucket.setSlot(segment + offset, numberOfTrailingZeros(matchTags(segment + offset, EMPTY_TAG)), tag, id);
        directory.addKeyCount(position, 1);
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

    /** Merges once per call, which bounds the work; later removals continue. */
    private void mergeSparseSegments(long firstPosition) {
        int depth = directory.getDepth(firstPosition);
        long siblingPosition = firstPosition ^ directory.getPositionCount(firstPosition);
        if (depth == 0
                || directory.getKeyCount(firstPosition) + directory.getKeyCount(siblingPosition)
                        > getMaxKeysPerSegment() / 2
                || directory.getDepth(siblingPosition) != depth) {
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
            for (int slots = matchUsedSlots(bucket); slots != 0; slots &= slots - 1) {
                int slot = numberOfTrailingZeros(slots);
                claimSlot(KeyBucket.getTag(bucket, slot), getId(bucket, slot));
            }
        }
        allocator.freeBlock(handle);
    }
}
