package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.DeltaSizes;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.ScanPosition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One step of a backfill. A scan of the checkpoint selects the first versions of the events of a range of offsets. The owner
 * latches and looks up those whose updates matter, like the records of any write, so the command carries values that no
 * decision changes before it is applied.
 */
public final class BackfillBatch implements RecordScan, PreparedWrite {
    /** Ends the events of a command, each of which starts with another tag. */
    static final int TAG_END = 0;

    private static final int TAG_CURRENT_VERSION = 1;

    /** An expired event whose updates no lookup finds, because a later event has its id. Needs the second feature level. */
    static final int TAG_FIRST_VERSION = 2;

    /** The number of events in a full batch. */
    private static final int MAX_EVENT_COUNT = 256;

    /** Records that need no command are skipped faster than a partition can store new ones. */
    private static final int MAX_SCANNED_COUNT = 4096;

    private static final int MAX_BYTES = 64 * 1024;

    /** A batch ends with the event whose deltas may take it to this size. */
    private static final int MAX_DELTA_BYTES = 1 << 20;

    /** The cost of a lookup, and of this many bytes, in events. */
    private static final int LOOKUP_COST = 8;

    private static final int BYTES_PER_COST = 128;

    /**
     * What all batches of a stream's backfill share.
     *
     * @param takesExpiredEvents a lifetime window also takes the events that have expired, but are still stored
     */
    private record Plan(
            StreamDefinition stream,
            DeltaSizes deltaSizes,
            RetentionHorizon horizon,
            PartitionWindows windows,
            List<ScanPosition> positions,
            long lastOffset,
            long cutoff,
            boolean takesExpiredEvents,
            boolean readsMutableField) {}

    /** Tells from an event's first version whether a later one may have other values for the backfilled columns. */
    private interface UpdateTest {
        boolean mayBeUpdated(EventRecord event);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record SelectedEvent(byte[] key, EventRecord firstVersion, boolean isRedacted, boolean isLookedUp) {}

    private final Plan plan;
    private final ScanPosition start;
    private final UpdateTest updateTest;

    /** In ascending order of their offsets. */
    private final List<SelectedEvent> events = new ArrayList<>();

    private final SequencedMap<ByteBuffer, SelectedEvent> lookedUpEventsByKey = new LinkedHashMap<>();
    private ScanPosition end = ScanPosition.END;
    private @Nullable ScanPosition loggedEnd;
    private int scannedCount;
    private int passedEventCount;
    private int eventBytes;
    private long deltaBytes;

    private BackfillBatch(Plan plan, ScanPosition start, UpdateTest updateTest) {
        this.plan = plan;
        this.start = start;
        this.updateTest = updateTest;
    }

    /** Returns the first remaining batch of the first stream that has a running backfill, or null. It looks up every event. */
    public static @Nullable BackfillBatch findFirstBatch(PartitionWindows windows, ApplyProgress progress) {
        for (StreamDefinition stream : windows.getSchema().getStreams()) {
            List<Coverage> coverages = windows.listCoverages(stream.id()).stream()
                    .filter(Coverage::isBackfilling)
                    .toList();
            if (!coverages.isEmpty()) {
                Plan plan = createPlan(stream, coverages, windows, progress);
                long passedOffset = plan.positions.stream()
                        .mapToLong(ScanPosition::getLastOffset)
                        .min()
                        .orElseThrow();
                return new BackfillBatch(plan, ScanPosition.afterOffset(passedOffset), _ -> true);
            }
        }
        return null;
    }

    /** Returns an empty filter for this batch and the later ones, or null if no update changes their columns. */
    public @Nullable UpdatedEvents createUpdateFilter() {
        return plan.readsMutableField
                ? new UpdatedEvents(getStreamId(), getStartOffset(), plan.lastOffset, plan.cutoff)
                : null;
    }

    /** Returns an unscanned batch that looks up only {@code updates}, which is a completed {@link #createUpdateFilter}. */
    public BackfillBatch withLookupsOf(@Nullable UpdatedEvents updates) {
        return new BackfillBatch(
                plan, start, event -> updates != null && updates.mayContain(event.offset(), event.time()));
    }

    /** Returns a batch whose command changes nothing. */
    public BackfillBatch createEmptyBatch() {
        var batch = new BackfillBatch(plan, start, updateTest);
        batch.end = start;
        return batch;
    }

    /** Returns the unscanned batch that follows this scanned one, or null if this one ends the backfill. */
    public @Nullable BackfillBatch findNextBatch() {
        return end.isEnd() ? null : new BackfillBatch(plan, end, updateTest);
    }

    /** Returns the work of this scanned batch, as a number of small events. */
    public long estimateCost() {
        return Math.max(Math.max(events.size(), (eventBytes + deltaBytes / 8) / BYTES_PER_COST), scannedCount / 16)
                + (long) LOOKUP_COST * lookedUpEventsByKey.size();
    }

    /** Returns whether it has lookups, and its command has not been written. */
    public boolean awaitsLookups() {
        return loggedEnd == null && !lookedUpEventsByKey.isEmpty();
    }

    /** Returns whether its command has been written, and ends where the next batch starts. */
    public boolean isLoggedWhole() {
        return loggedEnd != null && loggedEnd.hasReached(end);
    }

    @Override
    public int getStreamId() {
        return plan.stream.id();
    }

    @Override
    public long getStartOffset() {
        return start.getLastOffset() + 1;
    }

    @Override
    public long getCutoff() {
        return plan.cutoff;
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        return visitEvent(key, EventRecord.decode(value), false);
    }

    @Override
    public boolean visitRedactedRecord(byte[] key, byte[] value) {
        return visitEvent(key, EventRecord.decode(value), true);
    }

    /** Returns false if the batch has ended, with {@code event} or before it. */
    boolean visitEvent(byte[] key, EventRecord event, boolean isRedacted) {
        if (event.offset() > plan.lastOffset) {
            return false;
        }
        boolean isLookedUp = isRedacted || updateTest.mayBeUpdated(event);
        SelectedEvent earlier = isLookedUp ? lookedUpEventsByKey.get(ByteBuffer.wrap(key)) : null;
        if (earlier != null && keepsFirstVersion(earlier)) {
            // The earlier event with this key counts too, so the later one is left to the next batch.
            end = ScanPosition.afterOffset(event.offset() - 1);
            return false;
        }
        scannedCount++;
        if (!event.isRejected() && !hasEveryColumnPassed(key, event.offset())) {
            passedEventCount++;
            if (event.time() > plan.cutoff) {
                selectEvent(new SelectedEvent(key, event, isRedacted, isLookedUp), earlier);
            }
        }
        boolean isFull = events.size() == MAX_EVENT_COUNT
                || scannedCount == MAX_SCANNED_COUNT
                || eventBytes >= MAX_BYTES
                || deltaBytes >= MAX_DELTA_BYTES;
        if (isFull) {
            end = ScanPosition.afterOffset(event.offset());
        }
        return !isFull;
    }

    @Override
    public byte[][] getRecordKeys() {
        return lookedUpEventsByKey.values().stream().map(SelectedEvent::key).toArray(byte[][]::new);
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.BACKFILL.beginCommand(entry);
        start.write(entry.writeVarLong(getStreamId()));
        long expiredTime =
                plan.takesExpiredEvents ? Long.MIN_VALUE : plan.horizon.getExpiredTime(plan.stream, timeMillis);
        ScanPosition writtenEnd = end;
        long previousOffset = start.getLastOffset();
        int storedIndex = 0;
        for (SelectedEvent selected : events) {
            EventRecord first = selected.firstVersion;
            // Since the scan, decisions may have enlarged the events, or updated one that has no latch.
            if (entry.getSize() - prefixOffset > 2 * MAX_BYTES
                    || (!selected.isLookedUp && updateTest.mayBeUpdated(first))) {
                writtenEnd = ScanPosition.afterOffset(previousOffset);
                break;
            }
            previousOffset = first.offset();
            EventRecord event = selected.isLookedUp
                    ? EventRecord.findRetained(stored[storedIndex++], expiredTime)
                    : first.time() > expiredTime ? first : null;
            if (plan.windows.getTombstones().containsKeyOf(selected.key)) {
                continue;
            }
            // At another offset is a later event that uses the id of an expired one. The scan reaches it in its turn.
            if (event != null && event.offset() == first.offset() && !event.isRejected()) {
                entry.writeByte(TAG_CURRENT_VERSION)
                        .writeSizedBytes(selected.key)
                        .writeSizedBytes(event.array());
            } else if (event != null && event.offset() > first.offset() && keepsFirstVersion(selected)) {
                entry.writeByte(TAG_FIRST_VERSION).writeSizedBytes(selected.key).writeSizedBytes(first.array());
            }
        }
        writtenEnd.write(entry.writeByte(TAG_END));
        entry.writeVarLong(passedEventCount);
        SizePrefix.endContent(entry, prefixOffset);
        loggedEnd = writtenEnd;
    }

    private static Plan createPlan(
            StreamDefinition stream, List<Coverage> coverages, PartitionWindows windows, ApplyProgress progress) {
        return new Plan(
                stream,
                DeltaSizes.create(windows.getSchema(), stream),
                progress.getHorizon(),
                windows,
                coverages.stream().map(Coverage::getScanPosition).toList(),
                coverages.stream().mapToLong(Coverage::getAddedOffset).max().orElseThrow(),
                coverages.stream()
                        .mapToLong(coverage -> coverage.getCutoff(progress.getLogTime()))
                        .min()
                        .orElseThrow(),
                windows.getRules().isActive() && coverages.stream().anyMatch(Coverage::isBackfillingLifetime),
                windows.backfillsMutableField(stream.id()));
    }

    private boolean hasEveryColumnPassed(byte[] key, long offset) {
        for (ScanPosition position : plan.positions) {
            if (!position.hasPassed(key, offset)) {
                return false;
            }
        }
        return true;
    }

    /** {@code earlier} has the same key and has expired. A key can be latched only once. */
    private void selectEvent(SelectedEvent selected, @Nullable SelectedEvent earlier) {
        if (earlier != null) {
            events.removeIf(event -> event.firstVersion.offset() == earlier.firstVersion.offset());
        }
        if (selected.isLookedUp) {
            lookedUpEventsByKey.putLast(ByteBuffer.wrap(selected.key), selected);
        }
        events.add(selected);
        int byteCount = selected.key.length + selected.firstVersion.array().length;
        eventBytes += byteCount;
        deltaBytes += plan.deltaSizes.estimateBytes(byteCount);
    }

    private boolean keepsFirstVersion(SelectedEvent selected) {
        return plan.takesExpiredEvents && !selected.isRedacted;
    }
}
