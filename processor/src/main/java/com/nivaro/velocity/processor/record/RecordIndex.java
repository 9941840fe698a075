package com.nivaro.velocity.processor.record;

import static com.nivaro.velocity.processor.memory.BlockPool.BLOCK_BYTES;

import com.nivaro.velocity.processor.memory.BlockPool;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;

/**
 * An extendible hash index over a {@link RecordArena}. The high bits of a hash select a table of one block, and the
 * low bits a slot in it (linear probing). A full table splits alone, so no insert moves more than one block.
 *
 * <p>An entry is the upper half of a key's hash, which is made non-zero, followed by a record reference; zero marks an empty slot. Lookups modify nothing.
 */
final class RecordIndex {
    static final long NO_ENTRY = 0;

    private static final int SLOT_COUNT = BLOCK_BYTES / Long.BYTES;
    private static final int MAX_TABLE_ENTRY_COUNT = SLOT_COUNT * 5 / 8;

    /** The limit of a table that is expected to split anyway. It spreads the splits over the first inserts. */
    private static final int EARLY_SPLIT_ENTRY_COUNT = 256;

    /** Such a table splits into up to 8, so that few tables are cleared and scanned only to be replaced. */
    private static final int MAX_SPLIT_BITS = 3;

    private final RecordArena arena;
    private final int expectedPrefixBits;
    /** Indexed by the {@code directoryBits} high bits of a hash; empty until the first insert. */
    private Table[] directory = {};

    /** The address of each table in {@link #directory}, so that a prefetch depends on no other load from the heap. */
    private long[] addresses = {};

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
            return RawMemory.getLong(getSlotAddress(address, slot));
        }

        void setEntry(int slot, long entry) {
            RawMemory.putLong(getSlotAddress(address, slot), entry);
        }
    }

    RecordIndex(RecordArena arena, int expectedEntryCount) {
        this.arena = arena;
        expectedPrefixBits = Integer.SIZE - Integer.numberOfLeadingZeros(expectedEntryCount / MAX_TABLE_ENTRY_COUNT);
    }

    /** Adds {@code count} records, each of which supersedes any earlier one with the same key.  */
    void addRecords(long[] hashes, int[] references, int count) {
        if (tableCount == 0) {
            directory = new Table[] {new Table(0)};
            addresses = new long[] {directory[0].address};
            tableCount = 1;
        }
        prefetchHashes(hashes, count);
        long sink = 0;
        for (int i = 0; i < count; i++) {
            sink += getTable(getHash(hashes[i])).entryCount;
        }
        prefetchSink = sink;
        for (int i = 0; i < count; i++) {
            insertEntry((long) shortenHash(hashes[i]) << Integer.SIZE | Integer.toUnsignedLong(references[i]));
        }
    }

    /** Returns the newest entry for {@code key}, whose low 32 bits are the record reference, or {@link #NO_ENTRY}. */
    long findEntry(long keyHash, byte[] key) {
        if (tableCount == 0) {
            return NO_ENTRY;
        }
        int hash = shortenHash(keyHash);
        long tableAddress = addresses[getDirectoryIndex(hash)];
        for (int slot = hash; ; slot++) {
            long entry = RawMemory.getLong(getSlotAddress(tableAddress, slot));
            if (entry == NO_ENTRY || (getHash(entry) == hash && arena.hasKey((int) entry, key))) {
                return entry;
            }
        }
    }

    void prefetchHashes(long[] hashes, int count) {
        if (tableCount > 0) {
            long sink = 0;
            for (int i = 0; i < count; i++) {
                int hash = getHash(hashes[i]);
                sink += RawMemory.getLong(getSlotAddress(addresses[getDirectoryIndex(hash)], hash));
            }
            prefetchSink = sink;
        }
    }

    int getEntryCount() {
        return entryCount;
    }

    long getAllocatedBytes() {
        return (long) tableCount * BLOCK_BYTES;
    }

    void releaseBlocks() {
        for (int i = 0; i < directory.length; i += 1 << (directoryBits - directory[i].prefixBits)) {
            BlockPool.releaseBlock(directory[i].address, BLOCK_BYTES);
        }
        directory = new Table[0];
        addresses = new long[0];
        tableCount = 0;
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
        if (++table.entryCount
                >= (table.prefixBits < expectedPrefixBits ? EARLY_SPLIT_ENTRY_COUNT : MAX_TABLE_ENTRY_COUNT)) {
            splitTable(table, hash);
        }
    }

    private void splitTable(Table table, int hash) {
        int missingBits = expectedPrefixBits - table.prefixBits;
        int prefixBits = table.prefixBits + (missingBits > 0 ? (missingBits - 1) % MAX_SPLIT_BITS + 1 : 1);
        if (prefixBits > directoryBits) {
            Table[] previous = directory;
            int addedBits = prefixBits - directoryBits;
            directory = new Table[previous.length << addedBits];
            Arrays.setAll(directory, i -> previous[i >>> addedBits]);
            addresses =
                    Arrays.stream(directory).mapToLong(member -> member.address).toArray();
            directoryBits = prefixBits;
        }
        int length = 1 << (directoryBits - table.prefixBits);
        int partLength = 1 << (directoryBits - prefixBits);
        int start = getDirectoryIndex(hash) & -length;
        for (int partStart = start; partStart < start + length; partStart += partLength) {
            Table part = new Table(prefixBits);
            Arrays.fill(directory, partStart, partStart + partLength, part);
            Arrays.fill(addresses, partStart, partStart + partLength, part.address);
        }
        tableCount += length / partLength - 1;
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

    private static int shortenHash(long keyHash) {
        return getHash(keyHash) == 0 ? 1 : getHash(keyHash);
    }

    private static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private static long getSlotAddress(long tableAddress, int slot) {
        return tableAddress + (long) (slot & (SLOT_COUNT - 1)) * Long.BYTES;
    }
}
