package com.nivaro.velocity.processor.record;

import static com.nivaro.velocity.processor.record.BlockPool.BLOCK_BYTES;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;

/**
 * An extendible hash index over a {@link RecordArena}. The high bits of a hash select a table of one block, and the
 * low bits a slot in it (linear probing). A full table splits alone, so no insert moves more than one block.
 *
 * <p>An entry is a non-zero 32-bit hash followed by a record reference; zero marks an empty slot. New entries wait in
 * a short queue and are inserted together, which overlaps their cache misses. Lookups modify nothing.
 */
final class RecordIndex {
    static final long NO_ENTRY = 0;

    private static final int SLOT_COUNT = BLOCK_BYTES / Long.BYTES;
    private static final int MAX_TABLE_ENTRY_COUNT = SLOT_COUNT * 5 / 8;
    private static final int QUEUE_CAPACITY = 32;

    private final RecordArena arena;
    private final long[] queue = new long[QUEUE_CAPACITY];
    private int queueSize;
    /** Indexed by the {@code directoryBits} high bits of a hash; empty until the queue first fills. */
    private Table[] directory = {};

    private int directoryBits;
    private int tableCount;
    private int entryCount;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Holds the entries whose hashes share their {@code prefixBits} high bits. */
    private static final class Table {
        final long address = BlockPool.acquireBlock(BLOCK_BYTES);
        final int prefixBits;
        int entryCount;

        Table(int prefixBits) {
            this.prefixBits = prefixBits;
            RawMemory.zeroBytes(address, BLOCK_BYTES);
        }

        long getEntry(int slot) {
            return RawMemory.getLong(getSlotAddress(slot));
        }

        void setEntry(int slot, long entry) {
            RawMemory.putLong(getSlotAddress(slot), entry);
        }

        private long getSlotAddress(int slot) {
            return address + (long) (slot & (SLOT_COUNT - 1)) * Long.BYTES;
        }
    }

    RecordIndex(RecordArena arena) {
        this.arena = arena;
    }

    /** Adds a record, which supersedes any earlier one with the same key. {@code hash} must not be zero. */
    void addRecord(int hash, int reference) {
        queue[queueSize++] = (long) hash << Integer.SIZE | Integer.toUnsignedLong(reference);
        if (queueSize == QUEUE_CAPACITY) {
            drainQueue();
        }
    }

    /** Returns the newest entry for {@code key}, whose low 32 bits are the record reference, or {@link #NO_ENTRY}. */
    long findEntry(int hash, byte[] key) {
        return findEntry(hash, key, queueSize);
    }

    void prefetchHashes(int[] hashes) {
        if (tableCount > 0) {
            long sink = 0;
            for (int hash : hashes) {
                sink += getTable(hash).getEntry(hash);
            }
            prefetchSink = sink;
        }
    }

    int countDistinctKeys() {
        int count = entryCount;
        for (int i = 0; i < queueSize; i++) {
            if (findEntry(getHash(queue[i]), arena.copyKey((int) queue[i]), i) == NO_ENTRY) {
                count++;
            }
        }
        return count;
    }

    long getAllocatedBytes() {
        return (long) tableCount * BLOCK_BYTES;
    }

    void releaseBlocks() {
        for (int i = 0; i < directory.length; i += 1 << (directoryBits - directory[i].prefixBits)) {
            BlockPool.releaseBlock(directory[i].address, BLOCK_BYTES);
        }
        directory = new Table[0];
        tableCount = 0;
    }

    /** Searches the first {@code queueLimit} queued entries, then the tables. */
    private long findEntry(int hash, byte[] key, int queueLimit) {
        for (int i = queueLimit - 1; i >= 0; i--) {
            if (getHash(queue[i]) == hash && arena.hasKey((int) queue[i], key)) {
                return queue[i];
            }
        }
        if (tableCount == 0) {
            return NO_ENTRY;
        }
        Table table = getTable(hash);
        for (int slot = hash; ; slot++) {
            long entry = table.getEntry(slot);
            if (entry == NO_ENTRY || (getHash(entry) == hash && arena.hasKey((int) entry, key))) {
                return entry;
            }
        }
    }

    private void drainQueue() {
        if (tableCount == 0) {
            directory = new Table[] {new Table(0)};
            tableCount = 1;
        }
        long sink = 0;
        for (long entry : queue) {
            sink += getTable(getHash(entry)).getEntry(getHash(entry));
        }
        prefetchSink = sink;
        for (long entry : queue) {
            insertEntry(entry);
        }
        queueSize = 0;
    }

    private void insertEntry(long entry) {
        int hash = getHash(entry);
        Table table = getTable(hash);
        int slot = hash;
        for (long existing = table.getEntry(slot); existing != NO_ENTRY; existing = table.getEntry(++slot)) {
            if (getHash(existing) == hash && arena.hasKey((int) existing, arena.copyKey((int) entry))) {
                table.setEntry(slot, entry);
                return;
            }
        }
        table.setEntry(slot, entry);
        entryCount++;
        if (++table.entryCount >= MAX_TABLE_ENTRY_COUNT) {
            splitTable(table, hash);
        }
    }

    private void splitTable(Table table, int hash) {
        if (table.prefixBits == directoryBits) {
            Table[] previous = directory;
            directory = new Table[previous.length * 2];
            Arrays.setAll(directory, i -> previous[i / 2]);
            directoryBits++;
        }
        int halfLength = 1 << (directoryBits - table.prefixBits - 1);
        int start = getDirectoryIndex(hash) & -(2 * halfLength);
        Arrays.fill(directory, start, start + halfLength, new Table(table.prefixBits + 1));
        Arrays.fill(directory, start + halfLength, start + 2 * halfLength, new Table(table.prefixBits + 1));
        tableCount++;
        for (int sourceSlot = 0; sourceSlot < SLOT_COUNT; sourceSlot++) {
            long entry = table.getEntry(sourceSlot);
            if (entry != NO_ENTRY) {
                Table target = getTable(getHash(entry));
                int slot = getHash(entry);
                while (target.getEntry(slot) != NO_ENTRY) {
                    slot++;
                }
                target.setEntry(slot, entry);
                target.entryCount++;
            }
        }
        BlockPool.releaseBlock(table.address, BLOCK_BYTES);
    }

    private Table getTable(int hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryBits));
    }

    private static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
