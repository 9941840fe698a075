package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getChar;
import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putChar;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;

/**
 * The layout of a block with the latest time of each value of one key. An entry is three longs: time and two words of the value.
 *
 * <pre>
 *  0: u16 number of slots, of used slots, of buckets and of used buckets
 *  8: the seed of the hash
 * 16: the time and the first word below which an entry is ignored
 * 32: buckets, in any order: | time: 48 | number of slots that refer to it: 16 |
 *     slots, by linear probing: u16 index of the bucket + 1, or 0 if the slot is free, and the two words
 * </pre>
 */
final class ValueSet {
    static final int ENTRY_LONGS = 3;

    private static final int USED_SLOTS_OFFSET = 2;
    private static final int BUCKET_COUNT_OFFSET = 4;
    private static final int USED_BUCKETS_OFFSET = 6;
    private static final int SEED_OFFSET = 8;
    private static final int MIN_TIME_OFFSET = 16;
    private static final int MIN_WORD_OFFSET = 24;
    private static final int BUCKETS_OFFSET = 32;
    private static final int SLOT_BYTES = Character.BYTES + 2 * Long.BYTES;
    private static final int MAX_USED_SLOT_PERCENT = 82;

    /** A late entry whose time is not among this many of the last buckets takes another bucket. */
    private static final int SEARCHED_BUCKET_COUNT = 4;

    private static final int PREFETCHED_SLOT_COUNT = 4;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private ValueSet() {}

    /** Returns the size of a set that has room for about 40% more entries and 50% more times. */
    static int computeBlockBytes(int entryCount, int timeCount) {
        return SlabAllocator.roundBlockBytes(
                BUCKETS_OFFSET + countBuckets(timeCount) * Long.BYTES + (entryCount * 174 / 100 + 8) * SLOT_BYTES);
    }

    /** Formats a block of {@link #computeBlockBytes}. Entries before {@code minEntry} will be ignored. */
    static void formatBlock(long block, int blockBytes, int timeCount, int seed, long[] minEntry) {
        RawMemory.zeroBytes(block, blockBytes);
        int bucketCount = countBuckets(timeCount);
        putChar(block, (char) ((blockBytes - BUCKETS_OFFSET - bucketCount * Long.BYTES) / SLOT_BYTES));
        putChar(block + BUCKET_COUNT_OFFSET, (char) bucketCount);
        putInt(block + SEED_OFFSET, seed);
        putLong(block + MIN_TIME_OFFSET, minEntry[0]);
        putLong(block + MIN_WORD_OFFSET, minEntry[1]);
    }

    /** Adds a bucket without slots, and returns its index. There must be room for it. */
    static int addBucket(long block, long time) {
        int bucket = getChar(block + USED_BUCKETS_OFFSET);
        putChar(block + USED_BUCKETS_OFFSET, (char) (bucket + 1));
        putLong(getBucket(block, bucket), time << Character.SIZE);
        return bucket;
    }

    /** Adds a value that the set lacks and has room for. */
    static void addValue(long block, int bucket, long firstWord, long secondWord) {
        assignSlot(block, findSlot(block, firstWord, secondWord), bucket, firstWord, secondWord);
    }

    /** Adds an entry unless its value has a later one, or returns false if the set is full. */
    static boolean tryAddEntry(long block, long[] entry) {
        long time = entry[0];
        long minTime = getLong(block + MIN_TIME_OFFSET);
        if (time < minTime || (time == minTime && entry[1] < getLong(block + MIN_WORD_OFFSET))) {
            return true;
        }
        long slot = findSlot(block, entry[1], entry[2]);
        if (getChar(slot) != 0 && getTime(block, getChar(slot) - 1) >= time) {
            return true;
        }
        if (!hasRoomAfter(block, 0)) {
            return false;
        }
        int usedBucketCount = getChar(block + USED_BUCKETS_OFFSET);
        int bucket = usedBucketCount - 1;
        while (bucket >= 0 && getTime(block, bucket) != time) {
            bucket = bucket > usedBucketCount - SEARCHED_BUCKET_COUNT ? bucket - 1 : -1;
        }
        assignSlot(block, slot, bucket < 0 ? addBucket(block, time) : bucket, entry[1], entry[2]);
        return true;
    }

    /** Returns whether {@link #tryAddEntry} succeeds for any entry after {@code entryCount} others. */
    static boolean hasRoomAfter(long block, int entryCount) {
        return getChar(block + USED_BUCKETS_OFFSET) + entryCount < getChar(block + BUCKET_COUNT_OFFSET)
                && 100 * (getChar(block + USED_SLOTS_OFFSET) + entryCount) < MAX_USED_SLOT_PERCENT * getChar(block);
    }

    /** Queues the first slots that an addition of this value reads. */
    static void prefetchValue(long block, long firstWord, long secondWord, Prefetcher prefetcher) {
        long slot = getHomeSlot(block, firstWord, secondWord);
        prefetcher.queueRange(slot, (int) Math.min(PREFETCHED_SLOT_COUNT * SLOT_BYTES, getSlotsEnd(block) - slot));
    }

    static int countEntriesAfter(long block, long cutoff) {
        int count = 0;
        for (int bucket = getChar(block + USED_BUCKETS_OFFSET) - 1; bucket >= 0; bucket--) {
            long word = getLong(getBucket(block, bucket));
            count += (char) word & (int) ((cutoff - (word >> Character.SIZE)) >> 63);
        }
        return count;
    }

    /** Returns an upper bound of the result of {@link #copyEntries}. */
    static int getUsedSlotCount(long block) {
        return getChar(block + USED_SLOTS_OFFSET);
    }

    /** Writes the entries after {@code cutoff}, in no order, and returns their count. */
    static int copyEntries(long block, long cutoff, long[] entries) {
        int index = 0;
        long end = getSlotsEnd(block);
        for (long slot = getSlots(block); slot < end; slot += SLOT_BYTES) {
            if (getChar(slot) != 0 && getTime(block, getChar(slot) - 1) > cutoff) {
                entries[index++] = getTime(block, getChar(slot) - 1);
                entries[index++] = getLong(slot + Character.BYTES);
                entries[index++] = getLong(slot + Character.BYTES + Long.BYTES);
            }
        }
        return index / ENTRY_LONGS;
    }

    private static int countBuckets(int timeCount) {
        return timeCount + timeCount / 2 + 32;
    }

    private static long getBucket(long block, int bucket) {
        return block + BUCKETS_OFFSET + (long) bucket * Long.BYTES;
    }

    private static long getTime(long block, int bucket) {
        return getLong(getBucket(block, bucket)) >> Character.SIZE;
    }

    private static long getSlots(long block) {
        return getBucket(block, getChar(block + BUCKET_COUNT_OFFSET));
    }

    private static long getSlotsEnd(long block) {
        return getSlots(block) + (long) getChar(block) * SLOT_BYTES;
    }

    private static long getHomeSlot(long block, long firstWord, long secondWord) {
        long hash = (firstWord + getInt(block + SEED_OFFSET)) * MULTIPLIER;
        hash = (hash ^ hash >>> Integer.SIZE ^ secondWord) * MULTIPLIER;
        hash = (hash ^ hash >>> Integer.SIZE) * MULTIPLIER;
        return getSlots(block) + (((hash >>> Integer.SIZE) * getChar(block)) >>> Integer.SIZE) * SLOT_BYTES;
    }

    /** Returns the slot that has the value, or the free one that would take it. */
    private static long findSlot(long block, long firstWord, long secondWord) {
        long slots = getSlots(block);
        long end = getSlotsEnd(block);
        long slot = getHomeSlot(block, firstWord, secondWord);
        while (getChar(slot) != 0
                && (getLong(slot + Character.BYTES) != firstWord
                        || getLong(slot + Character.BYTES + Long.BYTES) != secondWord)) {
            slot = slot + SLOT_BYTES == end ? slots : slot + SLOT_BYTES;
        }
        return slot;
    }

    private static void assignSlot(long block, long slot, int bucket, long firstWord, long secondWord) {
        if (getChar(slot) == 0) {
            putChar(block + USED_SLOTS_OFFSET, (char) (getChar(block + USED_SLOTS_OFFSET) + 1));
            putLong(slot + Character.BYTES, firstWord);
            putLong(slot + Character.BYTES + Long.BYTES, secondWord);
        } else {
            long previous = getBucket(block, getChar(slot) - 1);
            putLong(previous, getLong(previous) - 1);
        }
        putChar(slot, (char) (bucket + 1));
        putLong(getBucket(block, bucket), getLong(getBucket(block, bucket)) + 1);
    }
}
