package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.ValueSet.ENTRY_LONGS;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DistinctTable} for a small cap, in which an event costs one probe instead of six descents of a tree. A key's only
 * tree entry is (latest time, handle of a {@link ValueSet}, its size). The set keeps at least the {@code cap + 1} latest
 * entries, and sheds the others when it is full. Results and cursors ignore the surplus.
 */
public final class HashedDistinctTable extends AggregateTable {
    /** The set of a larger cap may not fit a block. */
    public static final int MAX_CAP = 1400;

    private record CopyBuffers(long[] entries, long[] words) {}

    /** They take up to 170 KiB, which each column of each replica cannot have. */
    private static final ThreadLocal<CopyBuffers> COPY_BUFFERS =
            ThreadLocal.withInitial(() -> new CopyBuffers(new long[0], new long[0]));

    private final int maxEntryCount;
    private final TextWords textWords;

    /** The earliest entry that {@link #selectLatestEntries} has kept, or less than every entry. */
    private final long[] minEntry = new long[ENTRY_LONGS];

    private final long[] setEntry = new long[ENTRY_LONGS];

    // The arrays of the thread that last copied entries.
    private long[] copiedEntries = {};
    private long[] words = {};

    /** Null until the first addition, because most tables stay empty. */
    private @Nullable DeferredEntries deferred;

    public HashedDistinctTable(TimeWindow window, int cap, TextWords textWords) {
        super(window, new SortedEntries.Layout(ENTRY_LONGS, 1, false));
        this.textWords = textWords;
        maxEntryCount = cap + 1;
    }

    @Override
    void loadText(byte[] array, int offset, int length) {
        textWords.encodeText(array, offset, length, entry, 1);
    }

    @Override
    void removeExpiredEntries(long cutoff) {}

    @Override
    void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        if (deferred == null) {
            deferred = new DeferredEntries();
        }
        if (entries.getRoot() == NONE || !deferred.tryDeferEntry(getStoredSet(), entry)) {
            while (entries.getRoot() == NONE || !ValueSet.tryAddEntry(getSet(), entry)) {
                rebuildSet(key, cutoff);
            }
        }
        RawMemory.putLong(entries.getOnlyEntry(), Math.max(entry[0], getWord(entries.getOnlyEntry(), 0)));
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        results[resultIndex] = Math.min(maxEntryCount, ValueSet.countEntriesAfter(getSet(), cutoff));
    }

    @Override
    void releaseEntry(long address) {
        addDeferredEntries();
        blocks.freeBlock(getWord(address, 1), (int) getWord(address, 2));
    }

    @Override
    void prefetchEntryBlocks(int keyCount, Prefetcher prefetcher) {
        for (int position = 0; position < keyCount; position++) {
            long address = trees.findPrefetchedEntry(position);
            if (address != NONE) {
                prefetcher.queueRange(SlabAllocator.getAddress(getWord(address, 1)), 4 * Long.SIZE);
            }
        }
    }

    @Override
    EntryCursor createCursor(long cutoff) {
        int count = selectLatestEntries(cutoff);
        trees.closeUnchanged();
        return new ArrayCursor(IntStream.range(0, count)
                .mapToObj(index -> Arrays.copyOfRange(copiedEntries, index * ENTRY_LONGS, (index + 1) * ENTRY_LONGS))
                .toArray(long[][]::new));
    }

    @Override
    boolean writeEntries(long[] nextEntry, int endSize, ByteWriter snapshot) {
        int count = copyEntries(nextEntry[0] - 1);
        for (int index = 0; index < count; index++) {
            ArrayCursor.writeEntry(copiedEntries, index * ENTRY_LONGS, snapshot);
        }
        return true;
    }

    private void addDeferredEntries() {
        if (deferred != null) {
            deferred.addEntries();
        }
    }

    private long getSet() {
        addDeferredEntries();
        return getStoredSet();
    }

    /** The set may lack deferred entries. */
    private long getStoredSet() {
        return SlabAllocator.getAddress(getWord(entries.getOnlyEntry(), 1));
    }

    private int copyEntries(long cutoff) {
        if (entries.getRoot() == NONE) {
            return 0;
        }
        int slotCount = ValueSet.getUsedSlotCount(getSet());
        CopyBuffers buffers = COPY_BUFFERS.get();
        if (buffers.words.length < slotCount) {
            buffers = new CopyBuffers(new long[2 * slotCount * ENTRY_LONGS], new long[2 * slotCount]);
            COPY_BUFFERS.set(buffers);
        }
        copiedEntries = buffers.entries;
        words = buffers.words;
        return ValueSet.copyEntries(getSet(), cutoff, copiedEntries);
    }

    /** Replaces the open key's set with one that has only its latest entries, and room for more. */
    private void rebuildSet(WindowKey key, long cutoff) {
        int count = selectLatestEntries(cutoff);
        int timeCount = 0;
        Arrays.sort(words, 0, collectWords(0, count));
        for (int index = 0; index < count; index++) {
            if (timeCount == 0 || words[index] != words[timeCount - 1]) {
                words[timeCount++] = words[index];
            }
        }
        setEntry[0] = timeCount == 0 ? entry[0] : words[timeCount - 1];
        setEntry[2] = ValueSet.computeBlockBytes(count, timeCount);
        if (entries.getRoot() != NONE) {
            entries.removeEntry(entries.getOnlyEntry());
        }
        setEntry[1] = blocks.allocateBlock((int) setEntry[2]);
        entries.selectNewTree(setEntry);
        long set = getSet();
        ValueSet.formatBlock(set, (int) setEntry[2], timeCount, key.hash, minEntry);
        for (int bucket = 0; bucket < timeCount; bucket++) {
            ValueSet.addBucket(set, words[bucket]);
        }
        for (int index = 0; index < count * ENTRY_LONGS; index += ENTRY_LONGS) {
            int bucket = Arrays.binarySearch(words, 0, timeCount, copiedEntries[index]);
            ValueSet.addValue(set, bucket, copiedEntries[index + 1], copiedEntries[index + 2]);
        }
    }

    /** Leaves at most {@link #maxEntryCount} entries after {@code cutoff} in {@link #copiedEntries}, and returns their count. */
    private int selectLatestEntries(long cutoff) {
        int count = copyEntries(cutoff);
        Arrays.fill(minEntry, Long.MIN_VALUE);
        if (count <= maxEntryCount) {
            return count;
        }
        int surplusCount = count - maxEntryCount;
        for (int word = 0; word < ENTRY_LONGS; word++) {
            Arrays.sort(words, 0, collectWords(word, count));
            minEntry[word] = words[surplusCount];
            int firstEqualIndex = surplusCount;
            while (firstEqualIndex > 0 && words[firstEqualIndex - 1] == minEntry[word]) {
                firstEqualIndex--;
            }
            surplusCount -= firstEqualIndex;
        }
        int keptLongs = 0;
        for (int index = 0; index < count * ENTRY_LONGS; index += ENTRY_LONGS) {
            if (compareWithMinimum(index, ENTRY_LONGS) >= 0) {
                for (int word = 0; word < ENTRY_LONGS; word++) {
                    copiedEntries[keptLongs++] = copiedEntries[index + word];
                }
            }
        }
        return maxEntryCount;
    }

    /** Copies one word of the entries whose earlier words are those of {@link #minEntry}, and returns their count. */
    private int collectWords(int word, int entryCount) {
        int count = 0;
        for (int index = 0; index < entryCount * ENTRY_LONGS; index += ENTRY_LONGS) {
            if (compareWithMinimum(index, word) == 0) {
                words[count++] = copiedEntries[index + word];
            }
        }
        return count;
    }

    private int compareWithMinimum(int index, int wordCount) {
        int order = 0;
        for (int word = 0; word < wordCount && order == 0; word++) {
            order = Long.compare(copiedEntries[index + word], minEntry[word]);
        }
        return order;
    }
}
