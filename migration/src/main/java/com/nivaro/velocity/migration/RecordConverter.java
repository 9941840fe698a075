package com.nivaro.velocity.migration;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the records of a store of release 0.1.0 into a new history store, in the order of their log offsets. */
final class RecordConverter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordConverter.class);
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int PROGRESS_CHECK_RECORD_COUNT = 1 << 16;

    /** The records of one append, whose index entries are sorted in memory. */
    private static final int BATCH_BYTES = 32 << 20;

    private static final String SORT_DIRECTORY_NAME = "sort";

    private final V010Manifest manifest;
    private final Path source;
    private final Path target;
    private final ByteWriter batch = new ByteWriter();
    private final long startNanos = MonotonicClock.nanoTime();
    private long lastReportNanos = startNanos;
    private long readCount;
    private long writtenCount;
    private long estimatedCount;

    /** {@code source} and the empty {@code target} are store directories. */
    RecordConverter(V010Manifest manifest, Path source, Path target) {
        this.manifest = manifest;
        this.source = source;
        this.target = target;
    }

    /** Returns the state of the new store, whose files are synced. Only damage of the source is reported as damage. */
    HistoryState convertRecords(HistoryState emptyState, HistoryResources resources) throws IOException {
        if (manifest.recordSequence() == 0) {
            return emptyState;
        }
        try (V010Database database = V010Database.openStore(source, manifest.recordSequence());
                var sorter = new OffsetSorter(target.resolve(SORT_DIRECTORY_NAME));
                var store = new HistoryStore(target, emptyState, resources)) {
            estimatedCount = database.estimateRecordCount();
            database.readRecords((key, value) -> sortRecord(key, value, sorter));
            sorter.readRecords((key, value) -> addRecord(key, value, store));
            appendBatch(store);
            if (writtenCount != readCount) {
                throw new IOException("the migration of %s has read %s records, but written %s"
                        .formatted(source, readCount, writtenCount));
            }
            LOGGER.info(
                    "partition {}: converted {} records in {} ms",
                    manifest.partition(),
                    writtenCount,
                    TimeUnit.NANOSECONDS.toMillis(MonotonicClock.nanoTime() - startNanos));
            return store.getState();
        }
    }

    /**
     * A feed record follows its outcome, and so shares its bytes. It precedes the event of a guarded append, because it
     * would otherwise expire with that event. Bindings and key state have no offset.
     */
    private void sortRecord(byte[] key, byte[] value, OffsetSorter sorter) throws IOException {
        if (RecordKeys.isEventKey(key)) {
            sorter.addRecord(EventRecord.decode(value).offset(), 2, key, value);
        } else if (RecordKeys.isFeedKey(key) || RecordKeys.isOutcomeKey(key)) {
            sorter.addRecord(readOutcomeOffset(value), RecordKeys.isFeedKey(key) ? 1 : 0, key, value);
        } else {
            sorter.addRecord(0, 0, key, value);
        }
        reportProgress("sorted", ++readCount);
    }

    /** The value starts with a {@code u8} version, the {@code var} epoch and the {@code var} offset. */
    private static long readOutcomeOffset(byte[] value) {
        var in = new ByteReader(value);
        in.readByte();
        in.readVarLong();
        return in.readVarLong();
    }

    private void addRecord(byte[] key, byte[] value, HistoryStore store) throws IOException {
        if (batch.getSize() >= BATCH_BYTES && !RecordKeys.isFeedKey(key)) {
            appendBatch(store);
        }
        batch.writeSizedBytes(key).writeSizedBytes(value);
        reportProgress("written", ++writtenCount);
    }

    /** Commits nothing, because the caller commits the last state, or else starts again. */
    private void appendBatch(HistoryStore store) throws IOException {
        try {
            store.appendRecords(this::addBatch, RecordExpiry.NONE, _ -> {});
            batch.clear();
            while (tryMaintain(store)) {
                deleteObsoleteFiles(store);
            }
        } catch (DamagedStoreException cause) {
            throw new IOException("the new store in %s is damaged".formatted(target), cause);
        }
    }

    private void addBatch(SegmentAppender appender) throws IOException {
        byte[] array = batch.getArray();
        for (var in = new ByteReader(array, 0, batch.getSize()); in.hasRemaining(); ) {
            int keyLength = in.readVarInt();
            int keyOffset = in.skipBytes(keyLength);
            int valueLength = in.readVarInt();
            appender.addRecord(array, keyOffset, keyLength, array, in.skipBytes(valueLength), valueLength);
        }
    }

    private static boolean tryMaintain(HistoryStore store) throws IOException {
        try (HistoryUpdate update = store.prepareMaintenance()) {
            if (update != null) {
                update.applyUpdate(_ -> {});
            }
            return update != null;
        }
    }

    private void deleteObsoleteFiles(HistoryStore store) throws IOException {
        Set<String> retainedNames = store.listFilesInUse();
        retainedNames.add(SORT_DIRECTORY_NAME);
        Directories.deleteChildrenExcept(target, retainedNames);
    }

    private void reportProgress(String step, long recordCount) {
        if (recordCount % PROGRESS_CHECK_RECORD_COUNT == 0
                && MonotonicClock.nanoTime() - lastReportNanos >= PROGRESS_INTERVAL_NANOS) {
            lastReportNanos = MonotonicClock.nanoTime();
            LOGGER.info(
                    "partition {}: {} {} of about {} records", manifest.partition(), step, recordCount, estimatedCount);
        }
    }
}
