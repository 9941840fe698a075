package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Records of one size in pages of 64 KiB. A record's id is {@code | page: 19 | index: 11 |}. Allocation prefers the
 * lowest page, and an empty page is freed. The first page starts small and moves as it grows, so an address is valid
 * until the next allocation. The first word of a free record is 0, and its bytes from 16 on are kept.
 */
final class RecordPool {
    /** Page 0 is never used. */
    static final int NO_ID = 0;

    static final int ID_BITS = 30;
    static final int FIRST_PAGE = 1;

    private static final int INDEX_BITS = 11;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int PAGE_BYTES = SlabAllocator.MAX_BLOCK_BYTES;
    private static final int MIN_PAGE_BYTES = 256;
    private static final int NEXT_FREE_OFFSET = Long.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_CACHED_IDS = 256;

    private final SlabAllocator allocator;
    private final int recordBytes;
    private final int recordsPerPage;
    private final BitSet fullPages = new BitSet();

    /** Freed records, which are in the processor's cache but still count in {@link #usedCounts}. */
    private int[] cachedIds = {};

    /** For each page its address and its sum, which then share a cache line. */
    private long[] pages = {};

    private long[] handles = {};
    private int[] usedCounts = {};
    private int[] freeListHeads = {};
    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    private int cachedCount;
    private int firstPageCapacity;

    /** Every page before it is full. */
    private int lowestOpenPage = FIRST_PAGE;

    private int recordCount;
    private long freedPageCount;

    /** The pages before this id have room for twice the number of records. */
    private int firstExcessId;

    /** {@code recordBytes} is at least 32. */
    RecordPool(SlabAllocator allocator, int recordBytes) {
        this.allocator = allocator;
        this.recordBytes = recordBytes;
        recordsPerPage = PAGE_BYTES / recordBytes;
        firstExcessId = getFirstId(FIRST_PAGE + 1);
    }

    static int getFirstId(int page) {
        return page << INDEX_BITS;
    }

    static int getPage(int id) {
        return id >>> INDEX_BITS;
    }

    long getAddress(int id) {
        return pages[2 * getPage(id)] + (long) (id & INDEX_MASK) * recordBytes;
    }

    /** Changes a number that the owner keeps for the page of {@code id}. It starts at 0. */
    void addToPageSum(int id, long difference) {
        pages[2 * getPage(id) + 1] += difference;
    }

    long getPageSum(int page) {
        return pages[2 * page + 1];
    }

    /**
     * Loads the word at {@code offset} in the records whose ids the first {@code count} of {@code words} have from bit {@code
     * shift} on. The loop is short, so the cache misses of {@link #pages} and of the records all overlap.
     */
    void loadRecords(long[] words, int count, int shift, int offset) {
        long sink = 0;
        for (int index = 0; index < count; index++) {
            sink += getLong(getAddress((int) (words[index] >>> shift)) + offset);
        }
        prefetchSink = sink;
    }

    /** Loads or queues the whole records of the first {@code count} of {@code ids}. */
    void prefetchRecords(long[] ids, int count, Prefetcher prefetcher) {
        if (CACHE_LINE_BYTES % recordBytes == 0) {
            loadRecords(ids, count, 0, 0);
            return;
        }
        for (int index = 0; index < count; index++) {
            prefetcher.queueRange(getAddress((int) ids[index]), recordBytes);
        }
    }

    /** While this number is unchanged, every id that was valid still has an address. */
    long getFreedPageCount() {
        return freedPageCount;
    }

    /** Returns the fraction of all possible pages that the records would fill. */
    double getFillRatio() {
        return (double) recordCount / recordsPerPage / (1 << (ID_BITS - INDEX_BITS));
    }

    /** Returns a number above that of every page. */
    int getPageLimit() {
        return handles.length;
    }

    /** Returns the number of used and free records of a page. */
    int getCapacity(int page) {
        return pages[2 * page] == 0 ? 0 : page == FIRST_PAGE ? firstPageCapacity : recordsPerPage;
    }

    /** Returns whether {@code id} is a used or a free record, rather than part of a freed page. */
    boolean hasAddress(int id) {
        return id != NO_ID && (id & INDEX_MASK) < getCapacity(id >>> INDEX_BITS);
    }

    /** Returns the highest id below {@code id} that {@linkplain #hasAddress has an address}, or {@link #NO_ID}. */
    int findPreviousId(int id) {
        for (int page = (id - 1) >> INDEX_BITS; page >= FIRST_PAGE; page--) {
            if (getCapacity(page) > 0) {
                return Math.min(id, getFirstId(page) + getCapacity(page)) - 1;
            }
        }
        return NO_ID;
    }

    /** Queues the records that the next {@code count} allocations will probably return. */
    void prefetchAllocations(int count, Prefetcher prefetcher) {
        for (int index = cachedCount - 1; index >= 0 && count > 0; index--, count--) {
            prefetcher.queueWord(getAddress(cachedIds[index]));
        }
        int page = lowestOpenPage;
        if (count > 0 && page < handles.length && usedCounts[page] < getCapacity(page)) {
            boolean hasFreeList = freeListHeads[page] != NO_ID;
            int id = hasFreeList ? freeListHeads[page] : getFirstId(page) + usedCounts[page];
            int adjacentCount = hasFreeList ? 1 : Math.min(count, getCapacity(page) - usedCounts[page]);
            prefetcher.queueRange(getAddress(id), adjacentCount * recordBytes);
        }
    }

    /** Returns whether a record should be replaced by a new one, so that the pool can shrink. */
    boolean isExcess(int id) {
        return id >= firstExcessId;
    }

    int allocateRecord() {
        recordCount++;
        if (cachedCount > 0) {
            return cachedIds[--cachedCount];
        }
        updateExcessId();
        int page = fullPages.nextClearBit(lowestOpenPage);
        lowestOpenPage = page;
        if (page >= handles.length || usedCounts[page] == getCapacity(page)) {
            allocatePage(page);
        }
        int id = freeListHeads[page];
        if (id == NO_ID) {
            // With no freed record, the used records are a prefix of the page.
            id = getFirstId(page) + usedCounts[page];
        } else {
            freeListHeads[page] = getInt(getAddress(id) + NEXT_FREE_OFFSET);
        }
        if (++usedCounts[page] == recordsPerPage) {
            fullPages.set(page);
        }
        return id;
    }

    void freeRecord(int id) {
        recordCount--;
        putLong(getAddress(id), 0);
        if (cachedCount < MAX_CACHED_IDS && !isExcess(id) && recordCount > 0) {
            if (cachedCount == cachedIds.length) {
                cachedIds = Arrays.copyOf(cachedIds, Math.max(1, 2 * cachedCount));
            }
            cachedIds[cachedCount++] = id;
            return;
        }
        returnToPage(id);
        int previousExcessId = firstExcessId;
        updateExcessId();
        while (cachedCount > 0 && (firstExcessId < previousExcessId || recordCount == 0)) {
            returnToPage(cachedIds[--cachedCount]);
        }
    }

    private void updateExcessId() {
        firstExcessId =
                (int) Math.min(1 << ID_BITS, (FIRST_PAGE + 1 + 2L * recordCount / recordsPerPage) << INDEX_BITS);
    }

    private void returnToPage(int id) {
        int page = id >>> INDEX_BITS;
        putInt(getAddress(id) + NEXT_FREE_OFFSET, freeListHeads[page]);
        freeListHeads[page] = id;
        fullPages.clear(page);
        lowestOpenPage = Math.min(lowestOpenPage, page);
        if (--usedCounts[page] == 0) {
            allocator.freeBlock(handles[page]);
            freedPageCount++;
            pages[2 * page] = 0;
            freeListHeads[page] = NO_ID;
        }
    }

    /** Allocates a page of zeros, or doubles the first page. */
    private void allocatePage(int page) {
        if (page >>> (ID_BITS - INDEX_BITS) != 0) {
            throw new IllegalStateException("a key table cannot grow beyond recordCount=%s".formatted(recordCount));
        }
        if (page >= handles.length) {
            pages = Arrays.copyOf(pages, 4 * page);
            handles = Arrays.copyOf(handles, 2 * page);
            usedCounts = Arrays.copyOf(usedCounts, 2 * page);
            freeListHeads = Arrays.copyOf(freeListHeads, 2 * page);
        }
        int usedBytes = usedCounts[page] * recordBytes;
        int byteCount = PAGE_BYTES;
        if (page == FIRST_PAGE) {
            byteCount = Math.max(MIN_PAGE_BYTES, 2 * Integer.highestOneBit(usedBytes + recordBytes - 1));
            firstPageCapacity = byteCount / recordBytes;
        }
        long handle = allocator.allocateBlock(byteCount);
        RawMemory.zeroBytes(SlabAllocator.getAddress(handle), byteCount);
        if (usedBytes > 0) {
            RawMemory.copyBytes(pages[2 * page], SlabAllocator.getAddress(handle), usedBytes);
            allocator.freeBlock(handles[page]);
        }
        handles[page] = handle;
        pages[2 * page] = SlabAllocator.getAddress(handle);
    }
}
