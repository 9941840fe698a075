package com.nivaro.velocity.processor.history;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;

/**
 * Builds a {@link HistoryPage}. The first versions of events and the outcomes of decisions are stored apart, each in log
 * order, so it collects some of both and merges them. Neither ever changes, so every replica gives the same records.
 */
public final class HistoryPageQuery implements HistoryQuery {
    /** These bound the time of a page whose records are mostly of other streams or times. */
    private static final int MAX_VISITED_EVENT_COUNT = 200_000;

    private static final int MAX_OUTCOME_BLOCK_COUNT = 2048;

    /** The encoded records of one kind, by rising offset. */
    private final class Series {
        final ByteWriter records = new ByteWriter();

        /** It has all requested records through this offset. */
        long throughOffset = request.afterOffset();

        /** The highest offset that it may get. It falls to {@link #throughOffset} when the series is full. */
        long limitOffset = lastOffset;

        int visitedCount;

        /** Returns whether the record at {@code offset} is the next one. A repeated or later version is not. */
        boolean advanceTo(long offset) {
            if (offset <= throughOffset || isComplete()) {
                return false;
            }
            throughOffset = Math.min(offset, limitOffset);
            return offset <= limitOffset;
        }

        int beginRecord(long offset, long logTime, int flags) {
            int prefixOffset = records.beginLengthPrefix();
            records.writeVarLong(offset).writeVarLong(logTime).writeByte(flags);
            return prefixOffset;
        }

        void endRecord(int prefixOffset) {
            records.endLengthPrefix(prefixOffset);
            if (records.getSize() >= Math.min(request.maxBytes(), MAX_ANSWER_BYTES)) {
                limitOffset = throughOffset;
            }
        }

        /** Ends the series early after {@code maxCount} calls. */
        void countVisit(int maxCount) {
            if (++visitedCount >= maxCount) {
                limitOffset = throughOffset;
            }
        }

        boolean isComplete() {
            return throughOffset >= limitOffset;
        }
    }

    private final HistoryRequestBody request;
    private final StreamDefinition stream;
    private final RecentHistory recent;
    private final Tombstones tombstones;

    /** The archive lacks these outcomes, so they are not acknowledged, and a restore would decide them again. */
    private final Set<Long> unarchivedOffsets;

    private final RetentionHorizon horizon;
    private final long partitionLogTime;
    private final long lastOffset;
    private final long cutoffTime;
    private final FieldValues values;
    private final ByteReader reader = new ByteReader();
    private final ByteWriter answer = new ByteWriter();
    private StoredHistory.BlockPosition outcomePosition;
    private long earliestEventTime = Long.MAX_VALUE;

    public HistoryPageQuery(PartitionComponents components, HistoryRequestBody request) {
        this.request = request;
        stream = components.getSchema().getStreams().get(request.streamId());
        ApplyProgress progress = components.progress();
        lastOffset = Math.max(request.afterOffset(), Math.min(request.lastOffset(), progress.getOffset()));
        horizon = progress.getHorizon();
        partitionLogTime = progress.getLogTime();
        cutoffTime = Math.max(request.fromTime() - 1, horizon.getExpiredTime(stream, partitionLogTime));
        unarchivedOffsets = components.archivedDecisions().listWaitingOffsets(stream.id());
        values = new FieldValues(stream.fields());
        outcomePosition = readHint(request);
        tombstones = components.erasures().getTombstones();
        recent = new RecentHistory(components.records());
    }

    /** Throws {@link MalformedDataException} if no page can have given the hint of {@code request}. */
    public static StoredHistory.BlockPosition readHint(HistoryRequestBody request) {
        return request.hint().length == 0
                ? StoredHistory.BlockPosition.START
                : StoredHistory.BlockPosition.read(new ByteReader(request.hint()));
    }

    @Override
    public void runQuery(StoredHistory history) throws IOException {
        Series events = collectEvents(history);
        Series outcomes = collectOutcomes(history, events.limitOffset);
        var hint = new ByteWriter();
        outcomePosition.write(hint);
        int prefixOffset = answer.writeVarLong(outcomes.limitOffset)
                .writeSizedBytes(hint.toByteArray())
                .beginLengthPrefix();
        mergeRecords(openRecords(events), openRecords(outcomes), outcomes.limitOffset);
        answer.endLengthPrefix(prefixOffset);
        answer.writeVarLong(tombstones.listEntries().stream()
                .filter(entry -> entry.tombstone().streamId() == stream.id())
                .count());
    }

    @Override
    public boolean hasExpiredEvent(long asOf) {
        return earliestEventTime <= horizon.getExpiredTime(stream, partitionLogTime, asOf);
    }

    @Override
    public ByteWriter findAnswer() {
        return answer;
    }

    @Override
    public void close() {
        recent.close();
    }

    private Series collectEvents(StoredHistory history) throws IOException {
        var events = new Series();
        if (!events.isComplete()) {
            history.scanEvents(new RecordScan() {
                @Override
                public int getStreamId() {
                    return stream.id();
                }

                @Override
                public long getStartOffset() {
                    return request.afterOffset() + 1;
                }

                @Override
                public long getCutoff() {
                    return cutoffTime;
                }

                @Override
                public boolean visitRecord(byte[] key, byte[] value) {
                    addEvent(key, value, events);
                    return !events.isComplete();
                }

                @Override
                public boolean visitRedactedRecord(byte[] key, byte[] value) {
                    return true;
                }
            });
        }
        recent.visitRecords(
                events.throughOffset, () -> !events.isComplete(), (array, keyOffset, keyLength, valueLength) -> {
                    int valueOffset = keyOffset + keyLength;
                    if (RecordKeys.isEventKey(array, keyOffset)
                            && RecordKeys.readStreamId(reader.wrap(array, keyOffset, keyLength)) == stream.id()) {
                        addEvent(
                                Arrays.copyOfRange(array, keyOffset, valueOffset),
                                Arrays.copyOfRange(array, valueOffset, valueOffset + valueLength),
                                events);
                    }
                });
        return events;
    }

    private Series collectOutcomes(StoredHistory history, long limitOffset) throws IOException {
        var outcomes = new Series();
        outcomes.limitOffset = limitOffset;
        if (!outcomes.isComplete()) {
            history.scanOutcomes(outcomePosition, new StoredHistory.OutcomeVisitor() {
                @Override
                public boolean beginBlock(StoredHistory.BlockPosition position) {
                    outcomePosition = position;
                    outcomes.countVisit(MAX_OUTCOME_BLOCK_COUNT);
                    return !outcomes.isComplete();
                }

                @Override
                public boolean visitOutcome(byte[] value) {
                    addOutcome(value, outcomes);
                    return !outcomes.isComplete();
                }
            });
        }
        recent.visitRecords(
                outcomes.throughOffset, () -> !outcomes.isComplete(), (array, keyOffset, keyLength, valueLength) -> {
                    if (RecordKeys.isOutcomeKey(array, keyOffset)) {
                        addOutcome(
                                Arrays.copyOfRange(array, keyOffset + keyLength, keyOffset + keyLength + valueLength),
                                outcomes);
                    }
                });
        return outcomes;
    }

    private void addEvent(byte[] key, byte[] value, Series events) {
        EventRecord event = EventRecord.decode(value);
        if (!events.advanceTo(event.offset())) {
            return;
        }
        events.countVisit(MAX_VISITED_EVENT_COUNT);
        if (event.isMarker()
                || event.time() <= cutoffTime
                || event.time() >= request.toTime()
                || tombstones.containsKeyOf(key)) {
            return;
        }
        earliestEventTime = Math.min(earliestEventTime, event.time());
        byte[] outcome = event.findOutcome(stream.name(), key);
        int prefixOffset = events.beginRecord(
                event.offset(),
                event.logTime() == EventRecord.NO_LOG_TIME ? event.time() : event.logTime(),
                HistoryPage.FLAG_EVENT
                        | (outcome == null ? 0 : HistoryPage.FLAG_OUTCOME)
                        | (event.isRejected() ? HistoryPage.FLAG_REJECTED : 0));
        ByteWriter writer = events.records;
        RecordKeys.readStreamId(reader.wrap(key));
        int fieldsPrefixOffset = writer.writeBytes(key, reader.getOffset(), reader.getRemaining())
                .writeVarLong(event.time())
                .beginLengthPrefix();
        values.loadFields(value, event.fieldsOffset(), value.length - event.fieldsOffset());
        values.writeFields(writer);
        writer.endLengthPrefix(fieldsPrefixOffset);
        if (outcome != null) {
            OutcomeRecord.writeOutcome(outcome, writer);
        }
        events.endRecord(prefixOffset);
    }

    private void addOutcome(byte[] value, Series outcomes) {
        if (tombstones.hidesOutcome(value)) {
            return;
        }
        long offset = OutcomeRecord.getOffset(value);
        if (!outcomes.advanceTo(offset) || OutcomeRecord.getStreamId(value) != stream.id()) {
            return;
        }
        long logTime = OutcomeRecord.getTime(value);
        if (logTime >= request.fromTime() && logTime < request.toTime() && !unarchivedOffsets.contains(offset)) {
            int prefixOffset = outcomes.beginRecord(offset, logTime, HistoryPage.FLAG_OUTCOME);
            OutcomeRecord.writeOutcome(value, outcomes.records);
            outcomes.endRecord(prefixOffset);
        }
    }

    private void mergeRecords(ByteReader events, ByteReader outcomes, long throughOffset) {
        while (true) {
            long eventOffset = peekOffset(events);
            long outcomeOffset = peekOffset(outcomes);
            if (Math.min(eventOffset, outcomeOffset) > throughOffset) {
                return;
            }
            ByteReader next = eventOffset < outcomeOffset ? events : outcomes;
            int length = next.readInt();
            answer.writeInt(length).writeBytes(next.getArray(), next.skipBytes(length), length);
        }
    }

    private long peekOffset(ByteReader records) {
        return records.hasRemaining()
                ? reader.wrap(
                                records.getArray(),
                                records.getOffset() + Integer.BYTES,
                                records.getRemaining() - Integer.BYTES)
                        .readVarLong()
                : Long.MAX_VALUE;
    }

    private static ByteReader openRecords(Series series) {
        return new ByteReader(series.records.getArray(), 0, series.records.getSize());
    }
}
