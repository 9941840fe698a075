package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.HistoryUpdate.Committer;
import com.nivaro.velocity.storage.history.index.CandidateCursor;
import com.nivaro.velocity.storage.history.index.FilterQuery;
import com.nivaro.velocity.storage.history.index.IndexChange;
import com.nivaro.velocity.storage.history.index.IndexLookup;
import com.nivaro.velocity.storage.history.index.IndexState;
import com.nivaro.velocity.storage.history.index.RunBuilder;
import com.nivaro.velocity.storage.history.index.RunIndex;
import com.nivaro.velocity.storage.history.segment.IndexEntrySink;
import com.nivaro.velocity.storage.history.segment.RecentBlock;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition ({@code journal/design/history-store.md}). It returns the newest value that was put for a key.
 *
 * <p>Lookups are thread-safe and wait for no update. The caller serializes updates, and calls {@link #discardPrepared}
 * after one has failed. An update writes and syncs files, has its next state committed, and only then publishes it.
 */
public final class HistoryStore implements AutoCloseable {
    private static final ThreadLocal<FilterQuery> FILTER_QUERY = ThreadLocal.withInitial(FilterQuery::new);

    private final HistoryResources resources;
    private final SegmentStore segments;
    private final RunIndex index;

    /** Held while {@link #prepareMaintenance} uses the files. */
    private final Lock maintenanceLock = new ReentrantLock();

    private final KeyStateCompaction compaction;
    private final EventCompaction eventCompaction;
    private final SuccessorFiles successors;

    /** Null unless a purge has been started. */
    private volatile @Nullable PurgePass purge;

    private volatile HistoryState state;
    private volatile boolean isClosed;

    /** Replaced after the index is published, so a lookup that reads this first fills it only from that state or a later one. */
    private volatile KeyStateCache keyStateCache = new KeyStateCache();

    /** Rises before a segment is dropped whose records have moved. A lookup that spans this may have missed both copies. */
    private final AtomicLong relocationCount = new AtomicLong();

    /** Passes records to {@code appender} in the order of their puts. */
    public interface RecordSource {
        void addRecords(SegmentAppender appender) throws IOException;
    }

    /** Passes a stored record, or others in its place, to {@code appender}. The array starts with the key, directly followed by the value. */
    public interface RecordCopier {
        void copyRecord(SegmentAppender appender, byte[] array, int keyLength, int valueLength) throws IOException;
    }

    /** Reads the content of no file, so it takes the same time for any number of records. */
    public HistoryStore(Path directory, HistoryState state, HistoryResources resources) throws IOException {
        this.resources = resources;
        this.state = state;
        segments = new SegmentStore(
                directory, state.segments(), resources.options.segments(), resources.spareFiles, resources.random);
        compaction = new KeyStateCompaction(this, segments, resources);
        successors = new SuccessorFiles(resources.random);
        eventCompaction = new EventCompaction(this, segments, resources, successors);
        // Last, because only the index holds resources from the start, and it releases them if it fails.
        index = RunIndex.open(
                directory,
                state.index(),
                resources.filterCache,
                resources.spareFiles,
                resources.random,
                resources.options.mergeStepEntryCount());
    }

    public HistoryState getState() {
        return state;
    }

    public SpareFiles getSpareFiles() {
        return resources.spareFiles;
    }

    /** Returns false only for absent keys. It neither blocks nor reads the disk. */
    public boolean[] queryFilter(List<byte[]> keys) {
        FilterQuery query = FILTER_QUERY.get();
        query.reset(state.index().fingerprinter());
        for (byte[] key : keys) {
            query.addKey(key, 0, key.length);
        }
        boolean[] matches = new boolean[keys.size()];
        index.queryFilters(query, matches);
        return matches;
    }

    /** Returns the value of each key, or null where it is absent. */
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        KeyStateCache cache = keyStateCache;
        byte[] @Nullable [] values = new byte[keys.size()][];
        List<byte[]> uncachedKeys = new ArrayList<>(keys.size());
        for (int i = 0; i < values.length; i++) {
            values[i] = cache.findValue(keys.get(i));
            if (values[i] == null) {
                uncachedKeys.add(keys.get(i));
            }
        }
        Iterator<byte @Nullable []> storedValues =
                readStoredRecords(uncachedKeys, new RecentBlock()).iterator();
        for (int i = 0; i < values.length; i++) {
            if (values[i] == null) {
                values[i] = storedValues.next();
                cache.putValue(keys.get(i), values[i]);
            }
        }
        return Arrays.asList(values);
    }

    private List<byte @Nullable []> readStoredRecords(List<byte[]> keys, RecentBlock recent) throws IOException {
        while (true) {
            long startCount = relocationCount.get();
            List<byte @Nullable []> values = new ArrayList<>(keys.size());
            long readCount = 0;
            try (IndexLookup lookup = index.openLookup()) {
                for (CandidateCursor candidates : lookup.findCandidates(keys)) {
                    values.add(findValue(candidates, keys.get(values.size()), recent));
                    readCount += candidates.getReadCount() + candidates.getAddressCount();
                }
            }
            // Counted last, because DeferredReads repeats a call that fails.
            resources.readCount.add(readCount);
            if (relocationCount.get() == startCount) {
                resources.lookupCount.add(keys.size());
                return values;
            }
        }
    }

    public void scanEvents(RecordScan scan) throws IOException {
        try {
            segments.scanEvents(scan.getStreamId(), scan.getStartOffset(), scan.getCutoff(), new ScanVisitor(scan));
        } catch (UncheckedIOException failure) {
            throw Objects.requireNonNull(failure.getCause());
        }
    }

    /** Returns a view for one query, which reads no block again to look up an event that it has listed. Not thread-safe. */
    public StoredHistory openHistory() {
        var blocks = new RecentBlock();
        return new StoredHistory() {
            @Override
            public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
                return readStoredRecords(keys, blocks);
            }

            @Override
            public void scanEvents(RecordScan scan) throws IOException {
                HistoryStore.this.scanEvents(scan);
            }

            @Override
            public long scanKeyEvents(KeyRange range, BiPredicate<byte[], byte[]> visitor) throws IOException {
                return segments.scanKeyEvents(
                        range,
                        (_, array, keyLength, valueLength) -> visitor.test(
                                Arrays.copyOf(array, keyLength),
                                Arrays.copyOfRange(array, keyLength, keyLength + valueLength)),
                        blocks);
            }

            @Override
            public boolean scanOutcomes(BlockPosition start, OutcomeVisitor visitor) throws IOException {
                return segments.scanOutcomes(start, visitor);
            }
        };
    }

    /** An update that changes no file; see {@link SegmentStore#loadDictionaries}. */
    public void loadDictionaries() throws IOException {
        segments.loadDictionaries(resources.appendPacer);
    }

    /** See {@link SegmentStore#setLogIndex}. */
    public void setLogIndex(long index) {
        segments.setLogIndex(index);
    }

    /** See {@link SegmentStore#startChecksums}. */
    public void startChecksums(long checkpointIndex) {
        segments.startChecksums(checkpointIndex);
    }

    /** See {@link SegmentStore#verifyAppend}. */
    public long verifyAppend(HistoryState previous) throws IOException {
        return segments.verifyAppend(previous.segments(), resources.appendPacer);
    }

    /** Adds the records of a checkpoint, and drops the segments that have expired. */
    public void appendRecords(RecordGeneration records, RecordExpiry expiry, Committer committer) throws IOException {
        appendRecords(appender -> addGeneration(records, appender), expiry, committer);
    }

    public void appendRecords(RecordSource source, RecordExpiry expiry, Committer committer) throws IOException {
        var rules = new SegmentExpiry(expiry);
        appendRecords(
                source, expiry.logTime(), rules::shouldSeal, rules::markIfShortened, rules::shouldDrop, committer);
        eventCompaction.setRules(rules);
    }

    /** Appends records that earlier checkpoints should have had. */
    public void appendRepairs(RecordSource source, long logTime, Committer committer) throws IOException {
        appendRecords(source, logTime, _ -> false, UnaryOperator.identity(), _ -> false, committer);
    }

    /** Replaces the permanent segments, except migrated ones, by what {@code copier} makes of their records and what {@code rest} adds. */
    public void rewritePermanentRecords(RecordCopier copier, RecordSource rest, long logTime, Committer committer)
            throws IOException {
        List<Segment> sources = state.segments().segments().stream()
                .filter(segment ->
                        segment.kind() == SegmentKind.PERMANENT && segment.createdTime() != Segment.UNKNOWN_TIME)
                .toList();
        RecordSource source = appender -> {
            for (Segment segment : sources) {
                segments.scanSegment(
                        segment.id(),
                        (_, array, keyLength, valueLength) -> {
                            copier.copyRecord(appender, array, keyLength, valueLength);
                            return true;
                        },
                        resources.appendPacer);
            }
            rest.addRecords(appender);
        };
        appendRecords(
                source,
                logTime,
                segment -> segment.kind() == SegmentKind.PERMANENT,
                UnaryOperator.identity(),
                _ -> false,
                committer);
        for (Segment segment : sources) {
            dropRelocatedSegment(segment.id(), committer);
        }
    }

    /** Records that the store, whose checkpoint has {@code checkpointIndex}, has every record of its log. */
    public void markProven(long checkpointIndex, Committer committer) throws IOException {
        commitSegments(segments.prepareProven(checkpointIndex), committer);
    }

    /** Appends key state, which changes no segment of another kind. */
    void appendKeyState(RecordSource source, Committer committer) throws IOException {
        appendRecords(source, 0, _ -> false, UnaryOperator.identity(), _ -> false, committer);
    }

    private void appendRecords(
            RecordSource source,
            long logTime,
            Predicate<Segment> shouldSeal,
            UnaryOperator<Segment> replacement,
            Predicate<Segment> shouldDrop,
            Committer committer)
            throws IOException {
        segments.prepareSeal(shouldSeal.or(compaction::shouldSeal), resources.appendPacer);
        RunBuilder builder = resources.acquireBuilder();
        try {
            builder.reset(state.index().fingerprinter());
            try (SegmentAppender appender =
                    segments.beginAppend(logTime, new RunSink(builder), resources.appendPacer)) {
                source.addRecords(appender);
                appender.prepare();
            }
            segments.prepareReplacement(replacement, resources.appendPacer);
            SegmentState next = segments.prepareDrop(shouldDrop);
            try (IndexChange run = index.prepareRun(builder, resources.appendPacer)) {
                commitState(next, run.applyTo(state.index()), state.stateRecordLimit(), committer);
            }
        } finally {
            resources.releaseBuilder(builder);
        }
    }

    /**
     * Runs the slow part of a due merge of the index or compaction of key state or events, or of a purge, beside lookups and updates. Returns
     * null if none is due, or if another thread is in this method.
     */
    public @Nullable HistoryUpdate prepareMaintenance() throws IOException {
        if (!maintenanceLock.tryLock()) {
            return null;
        }
        try {
            if (isClosed) {
                return null;
            }
            IOException filterFailure = index.getFilterFailure();
            if (filterFailure instanceof DamagedStoreException) {
                throw filterFailure;
            }
            IndexChange merge = index.prepareMerge(this::isDeleted, resources.mergePacer, () -> isClosed);
            return merge == null ? prepareRewrite() : new MergeUpdate(merge);
        } finally {
            maintenanceLock.unlock();
        }
    }

    /**
     * Lets the following steps of maintenance remove every record of the keys of {@code tombstones}, none of which may be appended
     * any more. Call it and {@link #tryEndPurge} between those steps.
     */
    public void startPurge(Tombstones tombstones) {
        purge = new PurgePass(this, segments, resources, successors, tombstones);
    }

    public boolean isPurging() {
        return purge != null;
    }

    /** Returns true, once, if the committed state has no data of the keys of {@link #startPurge}. */
    public boolean tryEndPurge() {
        PurgePass pass = purge;
        if (pass == null || !pass.isComplete()) {
            return false;
        }
        purge = null;
        return true;
    }

    /** See {@link RunIndex#clearFilterFailures}. */
    public void clearFilterFailures() {
        index.clearFilterFailures();
    }

    /** Forgets the files of a failed update. No manifest on the disk may name them. */
    public void discardPrepared() {
        segments.discardPrepared();
    }

    /** Returns the files that must not be deleted. List the directory first, because a merge may be creating one. */
    public Set<String> listFilesInUse() {
        Set<String> names = new HashSet<>(index.listFilesInUse());
        String pendingName = successors.getPendingName();
        if (pendingName != null) {
            names.add(pendingName);
        }
        names.addAll(state.segments().listFiles().keySet());
        return names;
    }

    /** Returns the figures of the stored files. It visits every file, and takes the lock of the filters. */
    public Map<String, Long> computeCounters() {
        Map<String, Long> counters = new HashMap<>();
        HistoryState current = state;
        long segmentBytes = 0;
        for (Segment segment : current.segments().segments()) {
            String kind = segment.kind().name().toLowerCase(Locale.ROOT);
            counters.merge("stored_record_count", segment.recordCount(), Long::sum);
            counters.merge("stored_%s_bytes".formatted(kind), segment.byteCount(), Long::sum);
            segmentBytes += segment.file().getCommittedBytes();
        }
        counters.merge("stored_dictionary_bytes", sumLengths(current.segments().listFiles()) - segmentBytes, Long::sum);
        counters.merge("stored_index_bytes", sumLengths(current.index().listFiles()), Long::sum);
        counters.merge("index_run_count", (long) current.index().countRuns(), Long::sum);
        counters.merge("merge_backlog_count", index.countMergeBacklog(this::isDeleted), Long::sum);
        return counters;
    }

    /** Returns the size of the dictionaries in memory. Does not block. */
    public long getDictionaryBytes() {
        return segments.getDictionaryBytes();
    }

    /** Cancels running maintenance. No lookup or update may be running. */
    @Override
    public void close() {
        isClosed = true;
        maintenanceLock.lock();
        try {
            index.close();
            segments.close();
        } finally {
            maintenanceLock.unlock();
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Drops a segment whose live records a published update has appended again. */
    void dropRelocatedSegment(long segmentId, Committer committer) throws IOException {
        relocationCount.incrementAndGet();
        SegmentState next = segments.prepareDrop(segment -> segment.id() == segmentId);
        commitState(next, state.index(), state.stateRecordLimit(), committer);
    }

    void replaceSegment(Segment previous, Segment next, Committer committer) throws IOException {
        SegmentState nextSegments = segments.prepareReplacement(
                segment -> segment.equals(previous) ? next : segment, resources.appendPacer);
        commitState(nextSegments, state.index(), state.stateRecordLimit(), committer);
    }

    void commitSegments(SegmentState next, Committer committer) throws IOException {
        commitState(next, state.index(), state.stateRecordLimit(), committer);
    }

    void setStateRecordLimit(long recordCount, Committer committer) throws IOException {
        commitState(state.segments(), state.index(), recordCount, committer);
    }

    private @Nullable HistoryUpdate prepareRewrite() throws IOException {
        PurgePass pass = purge;
        HistoryUpdate update = pass != null && pass.blocksCompaction() ? null : compaction.prepareStep();
        if (update != null) {
            return update;
        }
        return pass != null && pass.blocksExpiry() ? pass.prepareStep() : eventCompaction.prepareStep();
    }

    private boolean isDeleted(long address) {
        return !state.segments().isLive(address);
    }

    private byte @Nullable [] findValue(CandidateCursor candidates, byte[] key, RecentBlock recent) throws IOException {
        byte[] value = null;

        for (long address; value == null && (address = candidates.readNextAddress()) != RunIndex.NO_ADDRESS; ) {
            value = segments.findValue(address, key, recent);
        }

        return value;
    }

    /** Publishes the index last, so that neither a lookup nor a merge takes a new address for a dead one. */
    private void commitState(
            SegmentState nextSegments, IndexState nextIndex, long stateRecordLimit, Committer committer)
            throws IOException {
        var next = new HistoryState(
                nextSegments, nextIndex.dropDeadRuns(address -> !nextSegments.isLive(address)), stateRecordLimit);
        committer.commitState(next);
        segments.publish(nextSegments);
        state = next;
        index.publish(next.index());
        keyStateCache = new KeyStateCache();
    }

    private static void addGeneration(RecordGeneration records, SegmentAppender appender) throws IOException {
        for (RecordCursor cursor = records.openCursor(); cursor.moveToNext(); ) {
            byte[] array = cursor.getArray();
            // A scan needs the first version of an event, but nothing needs a replaced key state.
            if (!RecordKeys.isStateKey(array, cursor.getKeyOffset())
                    || Arrays.equals(records.get(cursor.copyKey()), cursor.copyValue())) {
                appender.addRecord(
                        array,
                        cursor.getKeyOffset(),
                        cursor.getKeyLength(),
                        array,
                        cursor.getValueOffset(),
                        cursor.getValueLength());
            }
        }
    }

    private static long sumLengths(Map<String, Long> files) {
        return files.values().stream().mapToLong(Long::longValue).sum();
    }

    private record RunSink(RunBuilder builder) implements IndexEntrySink {
        @Override
        public long computeFingerprint(byte[] array, int offset, int length) {
            return builder.registerKey(array, offset, length);
        }

        @Override
        public void addEntry(long fingerprint, long address) {
            builder.addEntry(fingerprint, address);
        }
    }

    private final class MergeUpdate implements HistoryUpdate {
        private final IndexChange merge;

        MergeUpdate(IndexChange merge) {
            this.merge = merge;
        }

        @Override
        public void applyUpdate(Committer committer) throws IOException {
            commitState(state.segments(), merge.applyTo(state.index()), state.stateRecordLimit(), committer);
        }

        @Override
        public void close() {
            merge.close();
        }
    }
}
