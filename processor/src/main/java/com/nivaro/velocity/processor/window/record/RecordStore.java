package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.EntryCursor;
import com.nivaro.velocity.processor.window.KeyRecords;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one key name. The content of a record is the {@link Rows} of each section that has entries, by rising id.
 * Sections are only ever added, so a record stays valid when the schema changes. Not thread-safe.
 */
public final class RecordStore implements KeyRecords {
    /** Receives the keys of a pass. */
    public interface KeyVisitor {
        /** {@code key} is valid only during the call, which must not change the store. */
        void visitKey(WindowKey key, boolean hasSpilledSection);
    }

    final WindowStore windowStore;
    final RecordTable table;
    final OpenRecord record;
    final Rows rows;
    final Prefetcher prefetcher;
    final ByteWriter buffer = new ByteWriter();

    private final TextWords textWords;
    private final RecordSweeper sweeper;
    private final int[] spilledHashes = new int[WindowStore.MAX_PREFETCH_COUNT];
    private final WindowKey visitedKey = new WindowKey();
    private final ByteWriter visitedKeyBytes = new ByteWriter();

    private final List<DroppedSection> droppedSections = new ArrayList<>();

    /** By id, with one of {@link #droppedSections} for each section whose columns have all been dropped. */
    private Section[] sections = {};

    private int sectionCount;

    private Section[] liveSections = {};
    private AggregateTable[] tables = {};
    private @Nullable RecordCompactor compactor;
    private long version;
    private long clockChangeCount;
    private boolean hasDamagedKey;

    /** The first {@code prefixFieldCount} fields of a key are stored once for all keys that have them. */
    public RecordStore(WindowStore windowStore, int prefixFieldCount, TextWords textWords) {
        this.textWords = textWords;
        this.windowStore = windowStore;
        prefetcher = windowStore.getPrefetcher();
        table = new RecordTable(windowStore, prefixFieldCount);
        record = new OpenRecord(table);
        rows = new Rows(record);
        sweeper = new RecordSweeper(this, table, prefetcher);
    }

    /** Returns the encoder of distinct texts for all sections and their tables. */
    public TextWords getTextWords() {
        return textWords;
    }

    /** Returns the id of the next section. */
    public int getSectionCount() {
        return sectionCount;
    }

    /** Adds sections that have all their columns, and the next ids. */
    public void addSections(List<Section> addedSections) {
        if (sectionCount + addedSections.size() > sections.length) {
            sections = Arrays.copyOf(sections, sectionCount + sectionCount / 4 + addedSections.size());
        }
        addedSections.forEach(section -> sections[sectionCount++] = section);
        liveSections = Stream.concat(Arrays.stream(liveSections), addedSections.stream())
                .toArray(Section[]::new);
        followColumns();
    }

    /** Also closes their tables. */
    public void dropColumns(List<RecordColumn> columns) {
        for (RecordColumn column : columns) {
            column.table().close();
            column.section().dropColumn(column);
            if (column.section().isDropped()) {
                replaceDroppedSection(column.section());
            }
        }
        if (!columns.isEmpty()) {
            liveSections = Arrays.stream(liveSections)
                    .filter(section -> !section.isDropped())
                    .toArray(Section[]::new);
            followColumns();
            requestCompaction();
        }
    }

    /** Gives a column a shorter window with the same buckets. */
    public void shortenColumn(RecordColumn column, TimeWindow window) {
        column.table().shortenWindow(window);
        column.section().discardCutoff();
        followColumns();
        requestCompaction();
    }

    /** Adds the operands that the columns have staged for an event at {@code time}. A new event takes a {@link RecordUpdate}. */
    public void addStagedValues(WindowKey key, long time, long logTime) {
        followClocks();
        int offset = 0;
        for (Section section : liveSections) {
            if (section.stagedCells != 0) {
                if (offset == 0) {
                    record.openOrCreateKey(key);
                    offset = record.getContentOffset();
                }
                int previousLength = openSectionForChange(section, offset);
                section.addStagedValues(rows, key, time, logTime, buffer);
                section.storedBytes += rows.getLength() - previousLength;
                offset = rows.getEndOffset();
            }
        }
        record.storeChanges();
    }

    /** Like {@link AggregateTable#openEntries}. The cursor is valid until the next call of this store. */
    public @Nullable EntryCursor openEntries(RecordColumn column, WindowKey key, long cutoff) {
        if (!tryOpenSection(column.section(), key)) {
            return null;
        }
        return rows.isSpilled() ? column.table().openEntries(key, cutoff) : new RowCursor(rows, column);
    }

    /** Returns whether the key's record itself has rows of the column. */
    public boolean hasRows(RecordColumn column, WindowKey key) {
        return tryOpenSection(column.section(), key) && !rows.isSpilled();
    }

    /** Writes the entries that a key's record itself has of a column, for {@link #restoreEntries}. */
    public void writeEntries(RecordColumn column, WindowKey key, long logTime, ByteWriter snapshot) {
        if (hasRows(column, key)) {
            column.section().writeEntries(rows, column, logTime, snapshot);
        }
    }

    /** Like {@link AggregateTable#restoreEntries}. */
    public void restoreEntries(RecordColumn column, WindowKey key, ByteReader snapshot, long logTime) {
        followClocks();
        record.openOrCreateKey(key);
        int previousLength = openSectionForChange(column.section(), record.getContentOffset());
        column.section().restoreEntries(rows, column, key, snapshot, logTime, buffer);
        column.section().storedBytes += rows.getLength() - previousLength;
        record.storeChanges();
    }

    /** Does one step of an unfinished pass, which seldom has more than one key. */
    public void visitNextKeys(RecordCursor cursor, KeyVisitor visitor) {
        cursor.visitNextRecords(table, prefetcher, (hash, id) -> {
            long address = table.getAddress(id);
            visitedKeyBytes.clear();
            table.writeKey(address, visitedKeyBytes);
            byte[] array = visitedKeyBytes.getArray();
            visitedKey.wrap(
                    windowStore.hashKey(array, 0, visitedKeyBytes.getSize()), array, 0, visitedKeyBytes.getSize());
            hasDamagedKey |= (visitedKey.getHash() ^ hash) >>> 1 != 0;
            visitor.visitKey(visitedKey, RecordTable.hasSpilledSection(address));
        });
    }

    /** Returns whether a visited key did not have the hash that is stored for it. */
    public boolean hasDamagedKey() {
        return hasDamagedKey;
    }

    /** Returns the memory that the column's table uses, and its share of the records with their keys and index. */
    public long estimateBytes(RecordColumn column) {
        Section section = column.section();
        if (section.storedBytes == 0) {
            return column.table().getUsedBytes();
        }
        long contentBytes = 0;
        for (Section stored : liveSections) {
            contentBytes += stored.storedBytes;
        }
        for (Section stored : droppedSections) {
            contentBytes += stored.storedBytes;
        }
        int cellCount = 0;
        for (RecordColumn sibling : section.columns) {
            cellCount += section.countCells(sibling);
        }
        double share =
                (double) section.storedBytes * section.countCells(column) / cellCount / Math.max(1, contentBytes);
        return column.table().getUsedBytes() + Math.round(share * table.allocator.getUsedBytes());
    }

    /** Trades the memory of expired rows for fewer visits, where log time runs far faster than the clock. */
    public void slowSweeps() {
        sweeper.slowPasses();
    }

    /** Makes the next sweeps start a {@link RecordCompactor} again. */
    public void requestCompaction() {
        if (getKeyCount() > 0) {
            compactor = new RecordCompactor(this);
        }
    }

    public boolean isCompacting() {
        return compactor != null;
    }

    /** Makes the next sweeps visit every record. */
    public void requestSweep() {
        sweeper.requestPass();
    }

    @Override
    public void prefetchKeys(int[] hashes, int hashCount, Prefetcher keyPrefetcher) {
        if (getKeyCount() > 0) {
            int spilledCount = table.prefetchRecords(hashes, hashCount, keyPrefetcher, spilledHashes);
            if (spilledCount > 0) {
                AggregateTable.prefetchKeys(tables, spilledHashes, spilledCount, keyPrefetcher);
            }
        }
    }

    @Override
    public boolean sweepSlice(long logTime) {
        if (compactor == null) {
            return sweeper.sweepSlice(logTime);
        }
        if (!compactor.compactSlice(logTime)) {
            compactor = null;
            // Events can have moved records to the ranges that it had passed.
            requestSweep();
        }
        return true;
    }

    @Override
    public long getKeyCount() {
        return table.index.getKeyCount();
    }

    @Override
    public double getFillRatio() {
        return table.allocator.getFillRatio();
    }

    @Override
    public long getAllocatedBytes() {
        return table.allocator.getAllocatedBytes();
    }

    @Override
    public void close() {
        record.close();
        table.close();
    }

    @Nullable
    Section findSection(int id) {
        return id < sectionCount ? sections[id] : null;
    }

    Section getSection(int id) {
        return sections[id];
    }

    /** Returns those that have a column, by rising id. */
    Section[] getLiveSections() {
        return liveSections;
    }

    /** Returns a number that changes with every added or dropped column. */
    long getVersion() {
        return version;
    }

    /** Opens the record of a key, and returns the address of a section in it, or 0. */
    long locateSection(Section section, WindowKey key) {
        if (!record.tryOpenKey(key)) {
            return 0;
        }
        long end = record.getAddress() + record.getLength();
        long address = skipSections(record.getAddress() + record.getContentOffset(), end, section.id);
        return RowFormat.hasSection(address, end, section.id) ? address : 0;
    }

    /** Returns the address of the first section from {@code address} on whose id is at least {@code id}, or {@code end}. */
    long skipSections(long address, long end, int id) {
        while (address < end && RowFormat.getSectionId(address) < id) {
            Section skipped = sections[RowFormat.getSectionId(address)];
            address = RowFormat.skipSection(address, skipped.baseBytes, skipped.cellCount);
        }
        return address;
    }

    /** Opens the section that starts at {@code offset} of the open record. */
    Section openSection(int offset) {
        Section section = sections[RowFormat.getSectionId(record.getAddress() + offset)];
        rows.openSection(section, offset);
        return section;
    }

    /** Opens a section that starts at or after {@code offset}, or that the record lacks, and returns its length. */
    int openSectionForChange(Section section, int offset) {
        int start = skipSectionsBefore(section, offset);
        if (start < record.getLength() && RowFormat.getSectionId(record.getAddress() + start) == section.id) {
            rows.openSection(section, start);
        } else {
            rows.openAbsentSection(section, start);
        }
        return rows.getLength();
    }

    /**
     * Returns the offset, from {@code offset} on, at which the open record has a section or would have it. It removes the
     * dropped sections before it, so that those never fill a record.
     */
    private int skipSectionsBefore(Section section, int offset) {
        while (offset < record.getLength() && RowFormat.getSectionId(record.getAddress() + offset) < section.id) {
            Section stored = openSection(offset);
            if (stored.isDropped()) {
                stored.storedBytes -= rows.getLength();
                rows.removeSection();
            }
            offset = rows.getEndOffset();
        }
        return offset;
    }

    /** Frees what has expired of a record, and moves it if that lets the memory shrink. Returns the fraction of its block that it freed. */
    double sweepRecord(int hash, int id, long logTime) {
        record.openId(hash, id);
        int previousLength = record.getLength();
        expireSections(logTime);
        boolean isExcess = table.allocator.isExcess(id);
        if (isExcess) {
            record.requestMove();
        }
        boolean isBlockFreed = isExcess || record.getLength() == record.getContentOffset();
        record.storeChanges();
        return isBlockFreed ? 1 : 1 - (double) record.getLength() / previousLength;
    }

    /** Frees what has expired of a record, and moves it and its prefix to the lowest slabs that have room. */
    void compactRecord(int hash, int id, long logTime) {
        table.compactPrefix(table.getAddress(id));
        record.openId(hash, id);
        expireSections(logTime);
        if (table.allocator.hasLowerRoom(id)) {
            record.requestMove();
        }
        record.storeChanges();
    }

    /** Frees what has expired of the open record. */
    void expireSections(long logTime) {
        followClocks();
        boolean hasSpilledSection = false;
        for (int offset = record.getContentOffset(); offset < record.getLength(); offset = rows.getEndOffset()) {
            Section section = openSection(offset);
            int previousLength = rows.getLength();
            if (section.isDropped()) {
                rows.removeSection();
            } else {
                section.expireRows(rows, logTime);
            }
            section.storedBytes += rows.getLength() - previousLength;
            hasSpilledSection |= rows.isSpilled();
        }
        record.setHasSpilledSection(hasSpilledSection);
    }

    void followClocks() {
        if (clockChangeCount != windowStore.getClockChangeCount()) {
            clockChangeCount = windowStore.getClockChangeCount();
            Arrays.stream(liveSections).forEach(Section::discardCutoff);
        }
    }

    private boolean tryOpenSection(Section section, WindowKey key) {
        long address = locateSection(section, key);
        if (address != 0) {
            rows.openSection(section, (int) (address - record.getAddress()));
        }
        return address != 0;
    }

    private void replaceDroppedSection(Section section) {
        DroppedSection replacement = droppedSections.stream()
                .filter(dropped -> dropped.canReplace(section))
                .findFirst()
                .orElse(null);
        if (replacement == null) {
            replacement = new DroppedSection(section);
            droppedSections.add(replacement);
        }
        replacement.storedBytes += section.storedBytes;
        sections[section.id] = replacement;
    }

    private void followColumns() {
        version++;
        tables = Arrays.stream(liveSections)
                .flatMap(section -> Arrays.stream(section.columns))
                .map(RecordColumn::table)
                .toArray(AggregateTable[]::new);
        sweeper.setShortestWindow(Arrays.stream(liveSections)
                .mapToLong(Section::getLongestWindowMillis)
                .min()
                .orElse(Long.MAX_VALUE));
    }
}
