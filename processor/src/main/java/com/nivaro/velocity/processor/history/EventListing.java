package com.nivaro.velocity.processor.history;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ListRequestBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One page of a primary key's events, by falling offset and with their current values. */
public final class EventListing implements HistoryQuery {
    /** About 0.3 s of a lookup thread. A page that needs more is short. */
    static final int MAX_READ_COUNT = 1500;

    /** Bounds the memory of the candidates, whose current values are read at once. */
    private static final int MAX_CANDIDATE_BYTES = MAX_ANSWER_BYTES;

    private record Candidate(byte[] key, EventRecord event, boolean isCurrent) {
        int getByteCount() {
            return key.length + event.array().length;
        }
    }

    private final ListRequestBody request;
    private final StreamDefinition stream;
    private final RecentRecords records;
    private final long freezeCount;
    private final RecentHistory recent;
    private final long endOffset;
    private final long cutoffTime;
    private final RetentionHorizon horizon;
    private final long logTime;

    /** The highest offsets that have been found. One beyond the page shows that it is not the last. */
    private final NavigableMap<Long, Candidate> candidatesByOffset = new TreeMap<>();

    private final ByteReader reader = new ByteReader();
    private final ByteWriter answer = new ByteWriter();
    private long candidateBytes;
    private long earliestAnsweredTime = Long.MAX_VALUE;

    /** The page has no event at or below this offset, which is that of a match that did not fit; or -1. */
    private long excludedOffset = -1;

    public EventListing(PartitionComponents components, ListRequestBody request) {
        this.request = request;
        stream = components.getSchema().getStreams().get(request.streamId());
        records = components.records();
        freezeCount = records.getFreezeCount();
        ApplyProgress progress = components.progress();
        endOffset = Math.min(request.getEndOffset(), progress.getOffset() + 1);
        horizon = progress.getHorizon();
        logTime = progress.getLogTime();
        // Only log time expires an event for good.
        cutoffTime = Math.max(request.fromTime() - 1, horizon.getExpiredTime(stream, logTime));
        recent = new RecentHistory(records);
    }

    @Override
    public void runQuery(StoredHistory history) throws IOException {
        recent.visitKeyEvents(stream.id(), request.primaryKey(), (array, keyOffset, keyLength, valueLength) -> {
            int valueOffset = keyOffset + keyLength;
            long offset = EventRecord.readOffset(array, valueOffset, reader);
            if (offset < endOffset && offset > excludedOffset) {
                addCandidate(
                        Arrays.copyOfRange(array, keyOffset, valueOffset),
                        EventRecord.decode(Arrays.copyOfRange(array, valueOffset, valueOffset + valueLength)),
                        true);
            }
        });
        var range =
                new StoredHistory.KeyRange(stream.id(), request.primaryKey(), endOffset, cutoffTime, MAX_READ_COUNT);
        long visitedOffset = history.scanKeyEvents(range, (key, value) -> {
            EventRecord event = EventRecord.decode(value);
            addCandidate(key, event, false);
            return event.offset() > excludedOffset;
        });
        // A recent update can be of an event that the scan has not reached.
        writeAnswer(
                readCurrentValues(
                        history,
                        candidatesByOffset
                                .tailMap(visitedOffset, true)
                                .descendingMap()
                                .values()),
                visitedOffset);
    }

    /** A checkpoint that began after this query can have published later versions of its events. */
    @Override
    public @Nullable ByteWriter findAnswer() {
        return records.getFreezeCount() == freezeCount ? answer : null;
    }

    @Override
    public boolean hasExpiredEvent(long asOf) {
        return earliestAnsweredTime <= horizon.getExpiredTime(stream, logTime, asOf);
    }

    @Override
    public void close() {
        recent.close();
    }

    /** The first version that it gets of an event stays. */
    private void addCandidate(byte[] key, EventRecord event, boolean isCurrent) {
        if (event.isMarker()
                || event.time() <= cutoffTime
                || event.time() >= request.toTime()
                || event.offset() <= excludedOffset) {
            return;
        }
        var candidate = new Candidate(key, event, isCurrent);
        if (candidatesByOffset.putIfAbsent(event.offset(), candidate) == null) {
            candidateBytes += candidate.getByteCount();
        }
        while (candidatesByOffset.size() > request.limit() || candidateBytes > MAX_CANDIDATE_BYTES) {
            Map.Entry<Long, Candidate> lowest = candidatesByOffset.pollFirstEntry();
            excludedOffset = lowest.getKey();
            candidateBytes -= lowest.getValue().getByteCount();
        }
    }

    private List<Candidate> readCurrentValues(StoredHistory history, Collection<Candidate> page) throws IOException {
        if (stream.fields().stream().noneMatch(FieldDefinition::mutable)) {
            return List.copyOf(page);
        }
        Iterator<byte @Nullable []> values = history.readRecords(page.stream()
                        .filter(candidate -> !candidate.isCurrent)
                        .map(Candidate::key)
                        .toList())
                .iterator();
        List<Candidate> current = new ArrayList<>(page.size());
        for (Candidate candidate : page) {
            byte[] value = candidate.isCurrent ? null : values.next();
            EventRecord newest = value == null ? candidate.event : EventRecord.decode(value);
            // Only a later checkpoint, which voids the answer, can have deleted the event or reused its id.
            current.add(
                    newest.offset() == candidate.event.offset()
                            ? new Candidate(candidate.key, newest, true)
                            : candidate);
        }
        return current;
    }

    private void writeAnswer(List<Candidate> page, long visitedOffset) {
        answer.writeBytes(request.primaryKey());
        var values = new FieldValues(stream.fields());
        long nextOffset = visitedOffset;
        for (int index = 0; index < page.size(); index++) {
            Candidate candidate = page.get(index);
            writeEvent(candidate.key, candidate.event, values);
            boolean isLast = index == page.size() - 1;
            if (isLast ? excludedOffset >= visitedOffset : answer.getSize() >= MAX_ANSWER_BYTES) {
                nextOffset = candidate.event.offset();
                break;
            }
        }
        answer.writeBoolean(false).writeString(nextOffset == 0 ? "" : request.createCursor(nextOffset));
    }

    private void writeEvent(byte[] key, EventRecord event, FieldValues values) {
        earliestAnsweredTime = Math.min(earliestAnsweredTime, event.time());
        RecordKeys.readStreamId(reader.wrap(key));
        int idOffset = reader.getOffset();
        answer.writeBoolean(true).writeBytes(key, idOffset, PackedText.findEnd(key, idOffset) - idOffset);
        answer.writeVarLong(event.time()).writeVarLong(event.epoch()).writeVarLong(event.offset());
        int prefixOffset = answer.writeBoolean(event.isRejected()).beginLengthPrefix();
        event.loadFields(values).writeFields(answer);
        answer.endLengthPrefix(prefixOffset);
        byte[] outcome = event.findOutcome(stream.name(), key);
        answer.writeBoolean(outcome != null);
        if (outcome != null) {
            OutcomeRecord.writeOutcome(outcome, answer);
        }
    }
}
