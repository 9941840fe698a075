package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Objects;

/**
 * Copies the records of a {@link RecordStore} to and from a snapshot: each is its sized key and its sized content. A
 * restored record overrides whatever earlier events contributed. The entries of a spilled section are not part of it, so a
 * pass over the tables must follow the one over the records.
 */
public final class RecordSnapshots {
    private static final int GROUP_SIZE = WindowStore.MAX_PREFETCH_COUNT / 2;

    /** Four fields, each with its length. */
    private static final int MAX_KEY_BYTES = 4 * (Limits.MAX_KEY_BYTES + 2);

    /**
     * Only release 0.4.0 wrote a longer record, which lacks room for the marks of spilled sections. Its entries are added one
     * by one, which spills the surplus.
     */
    private static final int MAX_COPIED_BYTES = Section.MAX_UNSPILLED_RECORD_BYTES + (4 << 10);

    private final RecordStore store;
    private final OpenRecord record;
    private final Rows rows;
    private boolean hasDroppedSection;

    public RecordSnapshots(RecordStore store) {
        this.store = store;
        record = store.record;
        rows = store.rows;
    }

    /** Continues an unfinished pass until {@code snapshot} has {@code endSize} bytes. It also frees what has expired, and compacts the slabs. */
    public void writeRecords(RecordCursor cursor, long logTime, int endSize, ByteWriter snapshot) {
        RecordCursor.Visitor visitor = (hash, id) -> writeRecord(hash, id, logTime, snapshot);
        // An expired record adds no bytes.
        for (int remainingSteps = (endSize - snapshot.getSize()) / Long.BYTES;
                remainingSteps >= 0 && snapshot.getSize() < endSize && !cursor.isFinished();
                remainingSteps--) {
            cursor.visitNextRecords(store.table, store.prefetcher, visitor);
        }
    }

    /** Consumes the output of {@link #writeRecords}, which may be damaged. */
    public void restoreRecords(ByteReader snapshot, long logTime) {
        WindowKey[] keys = new WindowKey[GROUP_SIZE];
        Arrays.setAll(keys, _ -> new WindowKey());
        WindowKey[] prefixes = new WindowKey[GROUP_SIZE];
        Arrays.setAll(prefixes, _ -> new WindowKey());
        int[] contentOffsets = new int[GROUP_SIZE];
        int[] contentLengths = new int[GROUP_SIZE];
        byte[] array = snapshot.getArray();
        try (OpenRecord copy = new OpenRecord(store.table)) {
            Rows copiedRows = new Rows(copy);
            while (snapshot.hasRemaining()) {
                int count = 0;
                for (; count < GROUP_SIZE && snapshot.hasRemaining(); count++) {
                    int keyLength = readLength(snapshot, MAX_KEY_BYTES);
                    int keyOffset = snapshot.skipBytes(keyLength);
                    keys[count].wrap(
                            store.windowStore.hashKey(array, keyOffset, keyLength), array, keyOffset, keyLength);
                    contentLengths[count] = readLength(snapshot, RecordTable.MAX_RECORD_BYTES);
                    contentOffsets[count] = snapshot.skipBytes(contentLengths[count]);
                }
                store.table.prefetchInsertions(keys, prefixes, count, store.prefetcher);
                for (int index = 0; index < count; index++) {
                    if (contentLengths[index] > MAX_COPIED_BYTES || record.tryOpenKey(keys[index])) {
                        record.openOrCreateKey(keys[index]);
                        copy.openCopy(array, contentOffsets[index], contentLengths[index]);
                        overrideRecord(keys[index], copy, copiedRows, logTime);
                    } else {
                        insertRecord(keys[index], prefixes[index], array, contentOffsets[index], contentLengths[index]);
                    }
                }
            }
        }
        if (hasDroppedSection && !store.isCompacting()) {
            store.requestCompaction();
        }
    }

    private static int readLength(ByteReader snapshot, int maxLength) {
        int length = snapshot.readVarInt();
        if (length == 0 || length > maxLength) {
            throw new MalformedDataException("window record has a part of length=%s".formatted(length));
        }
        return length;
    }

    private void writeRecord(int hash, int id, long logTime, ByteWriter snapshot) {
        record.openId(hash, store.table.compactRecord(hash, id));
        store.expireSections(logTime);
        int length = record.getLength() - record.getContentOffset();
        if (length > 0) {
            int prefixOffset = SizePrefix.beginContent(snapshot);
            store.table.writeKey(record.getAddress(), snapshot);
            SizePrefix.endContent(snapshot, prefixOffset);
            int offset = snapshot.writeVarLong(length).reserveBytes(length);
            RawMemory.getBytes(record.getAddress() + record.getContentOffset(), snapshot.getArray(), offset, length);
        }
        record.storeChanges();
    }

    /** An invalid record fails the whole restore, so it may be in the table meanwhile. */
    private void insertRecord(WindowKey key, WindowKey prefix, byte[] content, int offset, int length) {
        record.openId(key.getHash(), store.table.insertRecord(key, prefix, content, offset, length));
        record.setHasSpilledSection(validateSections(record, rows, true));
        record.storeChanges();
    }

    private void overrideRecord(WindowKey key, OpenRecord copy, Rows copiedRows, long logTime) {
        boolean hasSpilledSection = validateSections(copy, copiedRows, false);
        int previousLength = record.getLength() - record.getContentOffset();
        int length = copy.getLength() - copy.getContentOffset();
        if (hasSpilledSection || record.hasSpilledSection() || length > MAX_COPIED_BYTES) {
            mergeSections(key, copy, copiedRows, logTime);
        } else {
            countStoredBytes(-1);
            record.resizeRange(record.getLength(), length - previousLength);
            RawMemory.copyBytes(
                    copy.getAddress() + copy.getContentOffset(),
                    record.getAddress() + record.getContentOffset(),
                    length);
            record.setHasSpilledSection(hasSpilledSection);
            countStoredBytes(1);
        }
        record.storeChanges();
    }

    /** Returns whether any section is spilled. */
    private boolean validateSections(OpenRecord copy, Rows copiedRows, boolean countsStoredBytes) {
        boolean hasSpilledSection = false;
        int previousId = -1;
        for (int offset = copy.getContentOffset(); offset < copy.getLength(); offset = copiedRows.getEndOffset()) {
            int remainingBytes = copy.getLength() - offset;
            int id = remainingBytes < RowFormat.FIXED_HEADER_BYTES
                    ? -1
                    : RowFormat.getSectionId(copy.getAddress() + offset);
            Section section = id > previousId ? store.findSection(id) : null;
            boolean hasHeader = section != null && section.headerBytes <= remainingBytes;
            if (section != null && hasHeader) {
                copiedRows.openSection(section, offset);
            }
            if (section == null
                    || !hasHeader
                    || !copiedRows.hasValidWidths()
                    || copiedRows.getLength() > remainingBytes) {
                throw new MalformedDataException("window record has an invalid section with id=%s".formatted(id));
            }
            hasSpilledSection |= copiedRows.isSpilled();
            hasDroppedSection |= section.isDropped();
            section.storedBytes += countsStoredBytes ? copiedRows.getLength() : 0;
            previousId = id;
        }
        return hasSpilledSection;
    }

    private void countStoredBytes(int sign) {
        for (int offset = record.getContentOffset(); offset < record.getLength(); offset = rows.getEndOffset()) {
            Section section = store.openSection(offset);
            section.storedBytes += (long) sign * rows.getLength();
        }
    }

    /** Keeps the entries that the copy lacks because its section is spilled, and overrides those that are in tables here. */
    private void mergeSections(WindowKey key, OpenRecord copy, Rows copiedRows, long logTime) {
        store.followClocks();
        ByteWriter entries = new ByteWriter();
        for (int offset = copy.getContentOffset(); offset < copy.getLength(); offset = copiedRows.getEndOffset()) {
            Section section =
                    Objects.requireNonNull(store.findSection(RowFormat.getSectionId(copy.getAddress() + offset)));
            copiedRows.openSection(section, offset);
            if (section.columns.length == 0) {
                continue;
            }
            int previousLength = store.openSectionForChange(section, record.getContentOffset());
            if (copiedRows.isSpilled()) {
                section.spillRows(rows, key, copiedRows.getLatestTime(), logTime, store.buffer);
            }
            for (RecordColumn column : section.columns) {
                entries.clear();
                section.writeEntries(copiedRows, column, logTime, entries);
                ByteReader reader = new ByteReader(entries.getArray(), 0, entries.getSize());
                section.restoreEntries(rows, column, key, reader, logTime, store.buffer);
            }
            section.storedBytes += rows.getLength() - previousLength;
        }
    }
}
