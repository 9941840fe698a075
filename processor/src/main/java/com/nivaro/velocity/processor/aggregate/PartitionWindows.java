package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.schema.AggregateHistory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.ReplicaClock;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.record.RecordSnapshots;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A partition's version of the schema, the windows of its key names, and their inputs since the last checkpoint. */
public final class PartitionWindows implements AutoCloseable {
    public static final long MAX_BACKFILL_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** Leaves room for the commands in flight, and for replicas that free expired keys later. */
    private static final double MAX_FILL_RATIO = 0.75;

    private static final long FILL_CHECK_INTERVAL_MILLIS = 1000;

    /** Periodic work visits this many key names at a time, in turn. */
    private static final int KEY_NAMES_PER_STEP = 16;

    private final ReplicaClock clock = new ReplicaClock();

    /** The stores with a table near its largest number of keys. */
    private final Set<WindowStore> fullStores = new HashSet<>();

    private final int partitionCount;
    private final long hashSeed;
    private final WindowInputLog inputLog;
    private final RecentValues recentValues;
    private final WindowSnapshots snapshots;
    private final BooleanSupplier hasRecordFormats;
    private final ByteReader content = new ByteReader();
    private final EvaluationRules rules = new EvaluationRules(this);
    private final LongPredicate hadActiveRulesAt = rules::wasActiveAt;
    private final List<EventStatistics> statisticsByStream = new ArrayList<>();
    private final List<ReplayRanges> replayRangesByStream = new ArrayList<>();

    private final List<StreamLayouts> layoutsByStream = new ArrayList<>();

    /** Those of secondary keys that the batch of deltas being applied has advanced. */
    private final Set<Coverage> advancedCoverages = new HashSet<>();

    private Schema schema;

    /** By stream: the index for {@link #getWindows(int)} of its layout 0, if only inputs use that. These follow the current ones. */
    private int[] firstEarlierIndexByStream = {};

    /** The index in {@link #currentWindows} of each stream's primary key, then the number of current key names. */
    private int[] firstIndexByStream = {0};

    /** By stream and layout id, an index for {@link #getWindows(int)}. */
    private int[][] indexByLayout = {};

    /** By index in {@link #currentWindows}. */
    private @Nullable PlainKey[] plainKeys = {};

    /** Those of the current schema by stream and key index. */
    private KeyWindows[] currentWindows = {};

    private long fillCheckTime;
    private int fillCheckIndex;
    private int sweepIndex;

    /** The key names that sweeps must visit before they return to one that had more work. */
    private int dueSweepCount;

    private long rewindCompletionTime;
    private long rewindChangeCount;
    private long damageCount;
    private boolean storesTimeSamples;
    private Supplier<Tombstones> tombstoneSource = () -> Tombstones.EMPTY;
    private @Nullable OfflineOutput offlineOutput;

    /** {@code hasRecordFormats} returns whether the partition has applied a command of feature level 3. */
    public PartitionWindows(
            Schema schema,
            int partitionCount,
            long hashSeed,
            WindowInputLog inputLog,
            BooleanSupplier hasRecordFormats) {
        this.hasRecordFormats = hasRecordFormats;
        this.schema = schema;
        this.partitionCount = partitionCount;
        this.hashSeed = hashSeed;
        this.inputLog = inputLog;
        recentValues = new RecentValues(inputLog);
        snapshots = new WindowSnapshots(inputLog, hasRecordFormats, this::isErased);
        changeSchema(0, schema);
    }

    public Schema getSchema() {
        return schema;
    }

    /** Moves to any later revision. It invalidates every {@link WindowOperation}. */
    public void changeSchema(Schema next) {
        changeSchema(schema.getRevision(), next);
    }

    private void changeSchema(long previousRevision, Schema next) {
        List<AggregateHistory.Entry> entries = next.getHistory().entries();
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).revision() > previousRevision) {
                changeColumns(next, index);
            }
        }
        List<KeyWindows> allWindows = new ArrayList<>();
        int[] firstIndexes = new int[next.getStreams().size() + 1];
        for (StreamDefinition stream : next.getStreams()) {
            stream.keys()
                    .forEach(key ->
                            allWindows.add(layoutsByStream.get(stream.id()).createWindows(key)));
            firstIndexes[stream.id() + 1] = allWindows.size();
        }
        replayRangesByStream.forEach(ReplayRanges::closeRange);
        schema = next;
        firstIndexByStream = firstIndexes;
        currentWindows = allWindows.toArray(KeyWindows[]::new);
        snapshots.followSchema(List.of(currentWindows));
        plainKeys = new PlainKey[currentWindows.length];
        firstEarlierIndexByStream = new int[layoutsByStream.size()];
        indexByLayout = new int[layoutsByStream.size()][];
        for (int streamId = 0, nextIndex = currentWindows.length; streamId < indexByLayout.length; streamId++) {
            firstEarlierIndexByStream[streamId] = nextIndex;
            indexByLayout[streamId] = IntStream.range(
                            nextIndex, nextIndex + layoutsByStream.get(streamId).getLayoutCount())
                    .toArray();
            nextIndex += indexByLayout[streamId].length;
        }
        for (int index = 0; index < currentWindows.length; index++) {
            KeyWindows key = currentWindows[index];
            plainKeys[index] = PlainKey.create(key);
            key.getColumns().getStore().shareClock(clock);
            key.getResults()
                    .hideErasedKeys(next.getStreams().get(key.getDefinition().streamId()), this::getTombstones);
            indexByLayout[key.getDefinition().streamId()][key.getLayoutId()] = index;
        }
    }

    public Tombstones getTombstones() {
        return tombstoneSource.get();
    }

    /** Returns, by stream, the latest time that an erased event can have, or {@link SchemaProgress#NO_ERASURE}. */
    public long[] computeErasedTimes() {
        long[] times = new long[schema.getStreams().size()];
        Arrays.fill(times, SchemaProgress.NO_ERASURE);
        for (Tombstones.Entry entry : getTombstones().listEntries()) {
            int streamId = entry.tombstone().streamId();
            if (streamId < times.length) {
                times[streamId] = Math.max(times[streamId], entry.logTime() + Limits.MAX_FUTURE_MILLIS);
            }
        }
        return times;
    }

    public void setTombstoneSource(Supplier<Tombstones> source) {
        tombstoneSource = source;
    }

    /**
     * Returns whether the value of {@code key} that starts at {@code valueOffset} has an erased primary key. Snapshots omit
     * such a value, so replicas differ in its state, and nothing may read that.
     */
    public boolean isErased(KeyWindows key, byte[] array, int valueOffset) {
        Tombstones tombstones = tombstoneSource.get();
        KeyDefinition definition = key.getDefinition();
        return !tombstones.isEmpty()
                && tombstones.coversValue(
                        schema.getStreams().get(definition.streamId()), definition, array, valueOffset);
    }

    public WindowSnapshots getSnapshots() {
        return snapshots;
    }

    /** Returns whether snapshots and probes may name whole records, which release 0.3.0 cannot read. */
    boolean hasRecordFormats() {
        return hasRecordFormats.getAsBoolean();
    }

    public RecentValues getRecentValues() {
        return recentValues;
    }

    public EvaluationRules getRules() {
        return rules;
    }

    public EventStatistics getStatistics(int streamId) {
        return statisticsByStream.get(streamId);
    }

    public ReplayRanges getReplayRanges(int streamId) {
        return replayRangesByStream.get(streamId);
    }

    /** Returns the event time up to which no start needs the records of a stream, as of the last checkpoint's beginning. */
    public long getReplayCutoff(int streamId, long logTime) {
        return getReplayRanges(streamId).isEmpty()
                ? Long.MAX_VALUE
                : getWindows(streamId, 0).getReplayCutoff(logTime);
    }

    /**
     * Returns the time up to which no backfill needs the events that have expired. A backfill pauses while the disk is
     * full, so it delays deletion by a limited time.
     */
    public long getLookupCutoff(StreamDefinition stream, long expiredTime, long logTime) {
        return listCoverages(stream.id()).stream().anyMatch(Coverage::isBackfillingLifetime)
                ? Math.min(expiredTime, logTime - stream.retentionMillis() - MAX_BACKFILL_DELAY_MILLIS)
                : expiredTime;
    }

    /**
     * Tells the running backfills that a store may have deleted records up to {@code deletedTime}. It deletes the versions
     * of an event in any order, so a backfill that finds such an event can have missed its updates.
     */
    public void recordDeletedTime(int streamId, long deletedTime) {
        recordDeletedTime(streamId, deletedTime, _ -> true);
    }

    /** The same for the backfills that satisfy {@code isAffected}. */
    public void recordDeletedTime(int streamId, long deletedTime, Predicate<Coverage> isAffected) {
        if (getStatistics(streamId).getEarliestTime() <= deletedTime) {
            recordMissedUpdate(streamId, isAffected);
        }
    }

    /** Keeps each lifetime backfill incomplete that satisfies {@code isAffected} and reads a mutable field. */
    public void recordMissedUpdate(int streamId, Predicate<Coverage> isAffected) {
        for (KeyWindows key : listWindows(streamId)) {
            List<Column> columns = key.getColumns().getColumns();
            for (int index = 0; index < columns.size(); index++) {
                Coverage coverage = key.getColumns().findCoverage(index);
                if (coverage != null
                        && countsBackfilledEvents(coverage)
                        && isAffected.test(coverage)
                        && columns.get(index).readsMutableField()) {
                    coverage.recordMissedUpdate();
                }
            }
        }
    }

    /** Returns whether a column of the stream that is being backfilled reads a mutable field. */
    public boolean backfillsMutableField(int streamId) {
        return listWindows(streamId).stream()
                .map(KeyWindows::getColumns)
                .anyMatch(store -> store.selectColumns(Coverage::isBackfilling).stream()
                        .anyMatch(index -> store.getColumns().get(index).readsMutableField()));
    }

    /** Returns whether the column counts the events that its running backfill takes, and so knows whether retention has deleted any. */
    public boolean countsBackfilledEvents(Coverage coverage) {
        return coverage.isBackfillingLifetime() && rules.wasActiveAt(coverage.getAddedOffset());
    }

    /** Returns what neither a start nor a backfill needs of the events up to {@code expiredTime}. */
    public RecordExpiry.Stream createExpiry(StreamDefinition stream, long expiredTime, long logTime) {
        long lookupCutoff = getLookupCutoff(stream, expiredTime, logTime);
        long deletionCutoff = Math.min(lookupCutoff, getReplayCutoff(stream.id(), logTime));
        long retentionMillis = stream.hasRetention() ? stream.retentionMillis() : Long.MAX_VALUE;
        ColumnStore columns = getWindows(stream.id(), 0).getColumns();
        if (deletionCutoff == lookupCutoff || retentionMillis >= columns.getLongestReplayedMillis()) {
            return new RecordExpiry.Stream(retentionMillis, deletionCutoff);
        }
        Set<Integer> memberIds = new HashSet<>();
        columns.listReplayedColumns().forEach(column -> column.addMemberIds(memberIds));
        var redaction = new RecordExpiry.Redaction(
                lookupCutoff,
                getReplayRanges(stream.id()).listRanges().getLast().getLastOffset(),
                memberIds.stream().filter(id -> id >= 0).collect(Collectors.toUnmodifiableSet()),
                memberIds.contains(Member.EVENT_ID));
        return new RecordExpiry.Stream(retentionMillis, deletionCutoff, redaction);
    }

    /** Returns whether a table was near its largest number of keys at a recent log time. */
    public boolean hasFullTable() {
        return !fullStores.isEmpty();
    }

    /** Returns the time from which no aggregate lacks events because log time was set back. */
    public long getRewindCompletionTime() {
        if (rewindChangeCount != clock.getChangeCount()) {
            rewindChangeCount = clock.getChangeCount();
            rewindCompletionTime = Arrays.stream(currentWindows)
                    .mapToLong(key -> key.getColumns().getStore().getLatestCompletionTime())
                    .max()
                    .orElse(0);
        }
        return rewindCompletionTime;
    }

    public void markDamaged(Coverage coverage) {
        coverage.markDamaged();
        damageCount++;
    }

    /** Returns a number that changes with the schema, and with everything else that can make a complete column incomplete. */
    public long getColumnChangeCount() {
        return clock.getChangeCount() + damageCount;
    }

    /** Returns the current windows of a stream, by key index. */
    public List<KeyWindows> listWindows(int streamId) {
        return Arrays.asList(currentWindows).subList(firstIndexByStream[streamId], firstIndexByStream[streamId + 1]);
    }

    List<KeyWindows> listCurrentWindows() {
        return Arrays.asList(currentWindows);
    }

    public List<Coverage> listCoverages(int streamId) {
        return listWindows(streamId).stream()
                .flatMap(key -> key.getColumns().listCoverages().stream())
                .toList();
    }

    public List<Coverage> listCoverages() {
        return Arrays.stream(currentWindows)
                .flatMap(key -> key.getColumns().listCoverages().stream())
                .toList();
    }

    public List<Coverage> listSecondaryCoverages() {
        return Arrays.stream(currentWindows)
                .filter(key -> key.getDefinition().isSecondary())
                .flatMap(key -> key.getColumns().listCoverages().stream())
                .toList();
    }

    /** Records that the deltas applied since the last call were a batch of {@code source} that ends at {@code sequence}. */
    public void completeBatch(int source, long sequence) {
        if (!advancedCoverages.isEmpty()) {
            advancedCoverages.forEach(coverage -> coverage.setBackfillSequence(source, sequence));
            advancedCoverages.clear();
        }
    }

    public void writeCheckpoint(ByteWriter metadata) {
        statisticsByStream.forEach(statistics -> statistics.writeCheckpoint(metadata));
        listCoverages().forEach(coverage -> coverage.writeCheckpoint(metadata));
        replayRangesByStream.forEach(ranges -> ranges.writeCheckpoint(metadata));
    }

    public void restoreCheckpoint(ByteReader metadata, boolean isV010Format) {
        statisticsByStream.forEach(statistics -> statistics.restoreCheckpoint(metadata));
        listCoverages().forEach(coverage -> coverage.restoreCheckpoint(metadata));
        if (!isV010Format) {
            replayRangesByStream.forEach(ranges -> ranges.restoreCheckpoint(metadata));
        }
    }

    public void enableStoredTimeSamples() {
        storesTimeSamples = true;
    }

    /** Writes nothing before {@link #enableStoredTimeSamples}. */
    public void writeTimeSamples(ByteWriter section) {
        if (storesTimeSamples) {
            statisticsByStream.forEach(statistics -> statistics.writeSample(section));
        }
    }

    public void restoreTimeSamples(ByteReader section) {
        storesTimeSamples = true;
        statisticsByStream.forEach(statistics -> statistics.restoreSample(section));
    }

    /** Starts a compaction of each key name's records, unless one is running. */
    public void requestCompaction() {
        Arrays.stream(currentWindows)
                .map(key -> key.getColumns().getRecords())
                .filter(records -> !records.isCompacting())
                .forEach(RecordStore::requestCompaction);
    }

    public KeyWindows getWindows(int windowsIndex) {
        return windowsIndex < currentWindows.length ? currentWindows[windowsIndex] : getEarlierWindows(windowsIndex);
    }

    public KeyWindows getWindows(int streamId, int keyIndex) {
        return currentWindows[getWindowsIndex(streamId, keyIndex)];
    }

    /** The arguments may be damaged. */
    KeyWindows getLayout(int streamId, int layoutId) {
        return getWindows(findWindowsIndex(
                streamId,
                Math.min(layoutId, Integer.MAX_VALUE >>> KeyWindows.INPUT_KIND_BITS) << KeyWindows.INPUT_KIND_BITS));
    }

    /** Consumes the inputs of a chunk, and returns them without {@link MergedInputs}. */
    public ByteReader expandInputs(ByteReader inputs) {
        return Arrays.stream(currentWindows).anyMatch(key -> key.getDefinition().isLocal())
                ? new MergedInputs().expandInputs(inputs, this)
                : inputs;
    }

    public int getWindowsIndex(int streamId, int keyIndex) {
        return firstIndexByStream[streamId] + keyIndex;
    }

    public int getKeyNameCount(int streamId) {
        return firstIndexByStream[streamId + 1] - firstIndexByStream[streamId];
    }

    /** Reads what follows the length of a window input, up to its content, and starts to prefetch its key. */
    public void decodeInputKey(ByteReader input, WindowOperation operation) {
        int streamId = input.readVarInt();
        int keyHeader = input.readVarInt();
        operation.inputKind = getInputKind(keyHeader);
        decodeKey(findWindowsIndex(streamId, keyHeader), input, operation);
    }

    /** Consumes the record key of an event, announces its primary key like {@link #decodeKey}, and returns its stream. */
    public int decodePrimaryKey(ByteReader recordKey, WindowOperation operation) {
        int streamId = RecordKeys.readStreamId(recordKey);
        PackedText.skip(recordKey);
        decodeKey(getWindowsIndex(streamId, 0), recordKey, operation);
        return streamId;
    }

    /** Checks and consumes one window input from another node; see {@link KeyWindows#transcodeDelta}. */
    public long transcodeDelta(ByteReader batch, long baseTime, ByteWriter writer) {
        int length = batch.readVarInt();
        content.wrap(batch.getArray(), batch.skipBytes(length), length);
        int streamId = content.readVarInt();
        int keyHeader = content.readVarInt();
        long time = getWindows(findWindowsIndex(streamId, keyHeader))
                .transcodeDelta(getInputKind(keyHeader), content, baseTime, writer);
        content.requireEnd();
        return time;
    }

    /** Applies a new input like {@link #replayInput}. The caller must then record it in the {@link WindowInputLog}. */
    public long applyInput(byte[] array, int end, WindowOperation key, long logTime) {
        long expiryTime = addToWindows(array, end, key, logTime);
        if ((key.inputKind == KeyWindows.KIND_BACKFILL || key.inputKind == KeyWindows.KIND_COVERAGE)
                && getWindows(key.windowsIndex).getDefinition().isSecondary()) {
            advancedCoverages.addAll(getWindows(key.windowsIndex).listAdvancedCoverages());
        }
        return expiryTime;
    }

    /** Applies the stored window input that ends at {@code end}, whose key has been decoded, and returns its expiry time. */
    public long replayInput(byte[] array, int end, WindowOperation key, long logTime) {
        inputLog.addReplayedBytes(end - key.keyOffset);
        return addToWindows(array, end, key, logTime);
    }

    /** Restores a chunk of a checkpoint, or returns false if it is one of window inputs. */
    public boolean tryRestoreChunk(byte[] chunk, long logTime) {
        ByteReader reader = new ByteReader(chunk);
        switch (reader.readByte()) {
            case WindowInputLog.RECENT_VALUES_CHUNK -> recentValues.restoreBlock(chunk, logTime);
            case WindowInputLog.SNAPSHOT_START_CHUNK ->
                snapshots.restoreStart(readKeyName(reader), reader.readVarLong());
            case WindowInputLog.RECORDS_CHUNK -> restoreRecords(reader, logTime);
            default -> {
                return false;
            }
        }
        return true;
    }

    private void restoreRecords(ByteReader chunk, long logTime) {
        inputLog.addReplayedBytes(chunk.getRemaining());
        ColumnStore columns = readKeyName(chunk);
        if (!columns.completeSnapshot.isAhead) {
            new RecordSnapshots(columns.getRecords()).restoreRecords(chunk, logTime);
        }
    }

    private ColumnStore readKeyName(ByteReader chunk) {
        int streamId = chunk.readVarInt();
        int keyIndex = chunk.readVarInt();
        if (streamId >= layoutsByStream.size() || keyIndex >= getKeyNameCount(streamId)) {
            throw new MalformedDataException(
                    "window chunk has unknown stream=%s or keyIndex=%s".formatted(streamId, keyIndex));
        }
        return getWindows(streamId, keyIndex).getColumns();
    }

    private long addToWindows(byte[] array, int end, WindowOperation key, long logTime) {
        PlainKey plainKey = key.windowsIndex < plainKeys.length ? plainKeys[key.windowsIndex] : null;
        long expiryTime = plainKey == null ? PlainKey.NOT_APPLIED : plainKey.applyInput(array, end, key, logTime);
        if (expiryTime != PlainKey.NOT_APPLIED) {
            return expiryTime;
        }
        int keyEnd = key.keyOffset + key.keyLength;
        return getWindows(key.windowsIndex)
                .applyInput(key, content.wrap(array, keyEnd, end - keyEnd), logTime, hadActiveRulesAt);
    }

    /** Reads a key into {@code operation}, and starts to prefetch it. */
    public void decodeKey(int windowsIndex, ByteReader reader, WindowOperation operation) {
        int keyOffset = reader.getOffset();
        KeyWindows keyWindows = getWindows(windowsIndex);
        keyWindows.skipKey(reader);
        operation.windowsIndex = windowsIndex;
        operation.keyOffset = keyOffset;
        operation.keyLength = reader.getOffset() - keyOffset;
        WindowStore store = keyWindows.getColumns().getStore();
        operation.hash = store.hashKey(reader.getArray(), keyOffset, operation.keyLength);
        store.prefetch(operation.hash);
    }

    /** See {@link WindowSnapshots#beginCheckpoint}. */
    public long beginCheckpoint(long logTime) {
        for (int streamId = 0; streamId < replayRangesByStream.size(); streamId++) {
            getReplayRanges(streamId).expireEvents(getReplayCutoff(streamId, logTime));
        }
        // The inputs from before a stream kept its expired entries have expiry times without the lateness.
        long latenessMillis = Arrays.stream(currentWindows)
                .mapToLong(KeyWindows::getLatenessMillis)
                .max()
                .orElse(0);
        return Math.min(snapshots.beginCheckpoint(logTime), Math.max(0, logTime - latenessMillis));
    }

    /** See {@link WindowStore#setLogTime}. */
    public void setLogTime(long time) {
        snapshots.requireRestored();
        rules.limitStartTimes(time);
        if (offlineOutput == null && Math.abs(time - fillCheckTime) >= FILL_CHECK_INTERVAL_MILLIS) {
            fillCheckTime = time;
            for (int count = countKeyNamesPerStep(); count > 0; count--) {
                fillCheckIndex = (fillCheckIndex + 1) % currentWindows.length;
                WindowStore store = getStore(fillCheckIndex);
                if (store.getFillRatio() >= MAX_FILL_RATIO) {
                    fullStores.add(store);
                } else {
                    fullStores.remove(store);
                }
            }
        }
        clock.setLogTime(time);
    }

    /** See {@code PartitionState#makeOffline}. */
    public void makeOffline(OfflineOutput output) {
        offlineOutput = output;
        for (KeyWindows keyWindows : currentWindows) {
            keyWindows.getColumns().getRecords().slowSweeps();
        }
    }

    /** Returns null on a node. */
    public @Nullable OfflineOutput findOfflineOutput() {
        return offlineOutput;
    }

    /** Calls {@link WindowStore#setReadTime} for the key names of the next {@link #sweep}. */
    public void setReadTime(long time) {
        for (int step = 0; step < countKeyNamesPerStep(); step++) {
            getStore((sweepIndex + step) % currentWindows.length).setReadTime(time);
        }
    }

    /** See {@link WindowStore#prepareReads}. */
    public void prepareReads(long logTime, long readTime) {
        snapshots.requireRestored();
        for (KeyWindows keyWindows : currentWindows) {
            keyWindows.getColumns().getStore().prepareReads(logTime, readTime);
        }
    }

    public boolean sweep(long logTime) {
        boolean isBehind = offlineOutput == null && snapshots.writeSlice(logTime);
        isBehind |= recentValues.sweep(logTime);
        for (int count = countKeyNamesPerStep(); count > 0; count--) {
            dueSweepCount =
                    getStore(sweepIndex).sweep(logTime) ? currentWindows.length : Math.max(0, dueSweepCount - 1);
            sweepIndex = (sweepIndex + 1) % currentWindows.length;
        }
        return isBehind || dueSweepCount > 0;
    }

    public long getKeyCount() {
        long keyCount = 0;
        for (KeyWindows keyWindows : currentWindows) {
            keyCount += keyWindows.getColumns().getStore().getKeyCount();
        }
        return keyCount;
    }

    @Override
    public void close() {
        recentValues.close();
        for (KeyWindows keyWindows : currentWindows) {
            keyWindows.close();
        }
    }

    private int countKeyNamesPerStep() {
        return Math.min(KEY_NAMES_PER_STEP, currentWindows.length);
    }

    private WindowStore getStore(int windowsIndex) {
        return currentWindows[windowsIndex].getColumns().getStore();
    }

    private void changeColumns(Schema next, int entryIndex) {
        int streamId = next.getHistory().entries().get(entryIndex).streamId();
        if (streamId == layoutsByStream.size()) {
            layoutsByStream.add(new StreamLayouts(next, streamId, partitionCount, hashSeed));
            statisticsByStream.add(new EventStatistics());
            replayRangesByStream.add(new ReplayRanges());
        }
        layoutsByStream.get(streamId).changeColumns(next, entryIndex);
    }

    private KeyWindows getEarlierWindows(int windowsIndex) {
        int found = Arrays.binarySearch(firstEarlierIndexByStream, windowsIndex);
        int streamId = found >= 0 ? found : -found - 2;
        return layoutsByStream
                .get(streamId)
                .getEarlierWindows(schema, windowsIndex - firstEarlierIndexByStream[streamId]);
    }

    private int findWindowsIndex(int streamId, int keyHeader) {
        int layoutId = keyHeader >>> KeyWindows.INPUT_KIND_BITS;
        if (streamId >= indexByLayout.length
                || layoutId >= indexByLayout[streamId].length
                || getInputKind(keyHeader) > KeyWindows.KIND_RELATIVE_EVENT) {
            throw new MalformedDataException(
                    "window input has unknown stream=%s or key header=%s".formatted(streamId, keyHeader));
        }
        return indexByLayout[streamId][layoutId];
    }

    private static int getInputKind(int keyHeader) {
        return keyHeader & ((1 << KeyWindows.INPUT_KIND_BITS) - 1);
    }
}
