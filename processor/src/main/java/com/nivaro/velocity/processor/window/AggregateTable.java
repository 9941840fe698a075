package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One function over one {@link TimeWindow}, for all keys of a key name. A key has entries in time order, and the
 * first long of an entry is its time. The table shares no memory with any other. Not thread-safe.
 *
 * <p>An entry of a snapshot overrides whatever the events before it contributed. Replaying any subset of old events,
 * then a {@link SnapshotCursor}'s pass interleaved with the events of that pass, therefore restores the table.
 */
public abstract class AggregateTable implements AutoCloseable {
    /** More than the one entry that an event adds, so that a key with traffic sheds its expired entries. */
    private static final int EXPIRED_ENTRIES_PER_EVENT = 2;

    TimeWindow window;

    // These four are valid only if hasTrees. Most tables never get an entry, and then take little heap.
    @SuppressWarnings("NullAway.Init")
    SlabAllocator allocator;

    @SuppressWarnings("NullAway.Init")
    BlockCache blocks;

    @SuppressWarnings("NullAway.Init")
    TreeTable trees;

    @SuppressWarnings("NullAway.Init")
    SortedEntries entries;

    /** The entry that is being added. */
    final long[] entry = new long[3];

    private final long[] searchKey = {0, Long.MIN_VALUE, Long.MIN_VALUE};
    private final SortedEntries.Layout layout;
    private final TableClock clock;
    private boolean hasTrees;
    private Consumer<AggregateTable> creationListener = _ -> {};

    /** How long entries are kept after they have left the window. */
    private long latenessMillis;

    AggregateTable(TimeWindow window, SortedEntries.Layout layout) {
        this.window = window;
        clock = new TableClock(window);
        this.layout = layout;
    }

    /**
     * Loads the entries of these keys into the cache. Each step loads what the one before it has located, in all tables at once.
     * It may reorder {@code tables}.
     */
    public static void prefetchKeys(AggregateTable[] tables, int[] hashes, int hashCount, Prefetcher prefetcher) {
        int usedCount = 0;
        for (int index = 0; index < tables.length; index++) {
            AggregateTable table = tables[index];
            if (table.getUsedBytes() > 0 && table.trees.getKeys().getKeyCount() > 0) {
                tables[index] = tables[usedCount];
                tables[usedCount++] = table;
            }
        }
        for (int step = 0; step < KeyTable.PREFETCH_STEPS.size(); step++) {
            for (int index = 0; index < usedCount; index++) {
                tables[index].trees.prefetchKeys(KeyTable.PREFETCH_STEPS.get(step), hashes, hashCount, prefetcher);
            }
            prefetcher.drainQueue();
        }
        for (int index = 0; index < usedCount; index++) {
            tables[index].prefetchEntryBlocks(hashCount, prefetcher);
        }
        prefetcher.drainQueue();
    }

    /** Adds a number, unless {@code time} has expired at {@code logTime}. Only a sum uses {@code high}. */
    public final void addNumber(WindowKey key, long time, long low, long high, long logTime) {
        clock.addEventTime(time);
        long cutoff = getCutoff(logTime);
        if (time > cutoff) {
            entry[0] = getEntryTime(time);
            loadNumber(low, high);
            addEntry(key, cutoff, false);
        }
    }

    /** Like {@link #addNumber}, for a string in the {@code text} encoding. */
    public final void addText(WindowKey key, long time, byte[] array, int offset, int length, long logTime) {
        clock.addEventTime(time);
        long cutoff = getCutoff(logTime);
        if (time > cutoff) {
            entry[0] = getEntryTime(time);
            loadText(array, offset, length);
            addEntry(key, cutoff, false);
        }
    }

    /** Sets whether the next added events were applied before all those that are added without this flag. */
    public void setBackfilled(boolean isBackfilled) {}

    /** Consumes the entries of one {@link SnapshotCursor#writeSlice}. */
    public final void restoreEntries(WindowKey key, ByteReader snapshot, long logTime) {
        long cutoff = getCutoff(logTime);
        while (snapshot.hasRemaining()) {
            entry[0] = readTime(snapshot);
            if (entry[0] < 0 || entry[0] > Descriptor.MAX_TIME) {
                throw new MalformedDataException("snapshot entry has time=%s".formatted(entry[0]));
            }
            readValue(snapshot);
            if (entry[0] > cutoff) {
                addEntry(key, cutoff, true);
            }
        }
    }

    /**
     * Writes a key's result at {@code asOf} to two longs of {@code results}, which are 0 for an empty window. A sum or
     * a count is (low, high), and a selected value is (value, 1).
     */
    public final void loadResult(WindowKey key, long asOf, long[] results, int resultIndex) {
        results[resultIndex] = 0;
        results[resultIndex + 1] = 0;
        long cutoff = window.getCutoff(clock.getTime(asOf));
        if (hasTrees && trees.tryOpenKey(key, cutoff)) {
            computeResult(cutoff, results, resultIndex);
            trees.closeUnchanged();
        }
    }

    @Override
    public final void close() {
        if (hasTrees) {
            allocator.close();
        }
    }

    /** Returns null unless the key has an entry after {@code cutoff}. The table must not change until the cursor is closed. */
    public final @Nullable EntryCursor openEntries(WindowKey key, long cutoff) {
        return hasTrees && trees.tryOpenKey(key, cutoff) ? createCursor(cutoff) : null;
    }

    public final TimeWindow getWindow() {
        return window;
    }

    /** {@code shorterWindow} has the same buckets, so the entries after its cutoff are those of a table that always had it. */
    public void shortenWindow(TimeWindow shorterWindow) {
        window = shorterWindow;
        clock.setWindow(shorterWindow);
        if (hasTrees) {
            // The entries of a DistinctTable must leave its index too.
            trees.shortenWindow(shorterWindow, /* trimsKeys= */ !(this instanceof DistinctTable));
        }
    }

    public final long getUsedBytes() {
        return hasTrees ? allocator.getUsedBytes() : 0;
    }

    final long getAllocatedBytes() {
        return hasTrees ? allocator.getAllocatedBytes() : 0;
    }

    /** Returns whether the table has ever had an entry. */
    final boolean hasTrees() {
        return hasTrees;
    }

    /** Sets what follows the change of {@link #hasTrees}. */
    final void setCreationListener(Consumer<AggregateTable> listener) {
        creationListener = listener;
    }

    void createTrees() {
        allocator = new SlabAllocator();
        blocks = new BlockCache(allocator);
        trees = new TreeTable(layout, window, allocator, blocks, this::releaseEntry);
        entries = trees.getEntries();
    }

    /** Returns the earliest time at which the window can still be read while log time is {@code logTime}. */
    public final long getRetentionTime(long logTime) {
        return clock.getTime(logTime) - latenessMillis;
    }

    public final TableClock getClock() {
        return clock;
    }

    /** See {@link WindowStore#setKeepsExpiredEntries}. */
    final void setKeepsExpiredEntries(boolean keepsEntries) {
        latenessMillis = keepsEntries && window instanceof TimeWindow.Sliding sliding
                ? Lateness.computeMaxMillis(sliding.lengthMillis())
                : 0;
    }

    /** Returns the time up to which entries may be freed at log time {@code asOf}. */
    final long getCutoff(long asOf) {
        return window.getCutoff(getRetentionTime(asOf));
    }

    boolean sweepSlice(long logTime) {
        return hasTrees && trees.sweepSlice(logTime, getCutoff(logTime));
    }

    long getEntryTime(long eventTime) {
        return window.getBucketStart(eventTime);
    }

    /** Completes {@link #entry}. */
    void loadNumber(long low, long high) {
        entry[1] = low;
        entry[2] = 0;
    }

    /** Completes {@link #entry}. */
    void loadText(byte[] array, int offset, int length) {
        throw new IllegalStateException(getClass().getSimpleName() + " does not accept text");
    }

    /** Combines {@link #entry} with the entries of the open key, which must have at least one afterwards. */
    abstract void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot);

    /** The open key has an entry after {@code cutoff}. */
    abstract void computeResult(long cutoff, long[] results, int resultIndex);

    /** Frees what an entry that is being removed refers to. */
    void releaseEntry(long address) {}

    /** Returns false for an entry that is equivalent to no entry. */
    boolean affectsResults(long address) {
        return true;
    }

    /** Queues what the entries of the keys that have just been prefetched refer to. */
    void prefetchEntryBlocks(int keyCount, Prefetcher prefetcher) {}

    /** Returns a cursor that closes the open key, which has an entry after {@code cutoff}. */
    EntryCursor createCursor(long cutoff) {
        return new TreeCursor(this);
    }

    /**
     * Writes entries of the open key from the sort key {@code nextEntry} on, and returns whether they are the last. Otherwise
     * {@code snapshot} has reached {@code endSize}, and {@code nextEntry} is that of the next call.
     */
    boolean writeEntries(long[] nextEntry, int endSize, ByteWriter snapshot) {
        long address = entries.findCeiling(nextEntry);
        for (; address != NONE && snapshot.getSize() < endSize; address = entries.findNext(address)) {
            writeEntry(address, snapshot);
        }
        if (address != NONE) {
            entries.copySortKey(address, nextEntry);
        }
        return address == NONE;
    }

    /** Writes an entry for {@link #restoreEntries}. */
    final void writeEntry(long address, ByteWriter snapshot) {
        writeValue(address, snapshot.writeVarLong(encodeTime(address)));
    }

    /** Returns the time of an entry as a snapshot stores it. */
    long encodeTime(long address) {
        return getWord(address, 0);
    }

    /** Reads the {@code var} of {@link #encodeTime}. */
    long readTime(ByteReader snapshot) {
        return snapshot.readVarLong();
    }

    /** Writes the part of an entry that follows its time. */
    void writeValue(long address, ByteWriter snapshot) {
        for (int index = 1; index < layout.entryLongs(); index++) {
            snapshot.writeSignedVarLong(getWord(address, index));
        }
    }

    /** Completes {@link #entry} from the output of {@link #writeValue}. */
    void readValue(ByteReader snapshot) {
        for (int index = 1; index < layout.entryLongs(); index++) {
            entry[index] = snapshot.readSignedVarLong();
        }
    }

    /** Returns the open key's first entry at or after {@code time}, or {@link SortedEntries#NONE}. */
    final long findFirstEntry(long time) {
        searchKey[0] = time;
        return entries.findCeiling(searchKey);
    }

    final long findLastEntry() {
        return entries.findFloor(Long.MAX_VALUE);
    }

    void removeEntry(long address) {
        entries.removeEntry(address);
    }

    void removeExpiredEntries(long cutoff) {
        for (int count = 0; count < EXPIRED_ENTRIES_PER_EVENT; count++) {
            long oldest = findFirstEntry(Long.MIN_VALUE);
            if (oldest == NONE || getWord(oldest, 0) > cutoff) {
                return;
            }
            removeEntry(oldest);
        }
    }

    private void addEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        if (!hasTrees) {
            createTrees();
            hasTrees = true;
            creationListener.accept(this);
        }
        trees.openOrCreateKey(key, cutoff);
        removeExpiredEntries(cutoff);
        mergeEntry(key, cutoff, isSnapshot);
        trees.closeChanged(getWord(findLastEntry(), 0));
    }
}
