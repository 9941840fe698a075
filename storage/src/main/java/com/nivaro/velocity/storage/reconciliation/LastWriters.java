package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.LocalKeys;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of two values of an event or of key state is the newer. Neither has a position, but the outcome of the last decision that has
 * updated the key has its offset and the values after it.
 */
final class LastWriters {
    enum Verdict {
        KEEP_OWN,
        ADOPT_CANDIDATE,
        UNKNOWN
    }

    /** {@code fields} is null if the decision has updated some local key of the primary key, and its outcome does not say which. */
    private record Writer(long offset, byte @Nullable [] fields) {}

    private final SnapshotRecords records;
    private final CheckpointSummary own;
    private final CheckpointSummary source;
    private final Set<ByteBuffer> disputedKeys;
    private final Set<ByteBuffer> primaryStateKeys = new HashSet<>();
    private final Map<ByteBuffer, Writer> writersByKey = new HashMap<>();
    private final Map<ByteBuffer, Writer> localWritersByPrimaryKey = new HashMap<>();

    /** For events and the state of primary keys, also of decisions that do not update them under the present schema. */
    private final Map<ByteBuffer, Writer> lastApprovalsByKey = new HashMap<>();

    private final Map<Integer, Boolean> hasRecentOutcomesByStream = new HashMap<>();
    private final LocalKeys localKeys = new LocalKeys();

    /** Searches {@code records}, which are those of the checkpoint {@code own}. That continues {@code source}. */
    LastWriters(SnapshotRecords records, CheckpointSummary own, CheckpointSummary source, Set<ByteBuffer> disputedKeys)
            throws IOException {
        this.records = records;
        this.own = own;
        this.source = source;
        this.disputedKeys = disputedKeys;
        disputedKeys.forEach(key -> primaryStateKeys.add(StoredValues.createPrimaryStateKey(getBytes(key))));
        records.scanRecords(SegmentKind.PERMANENT, (key, value) -> {
            if (RecordKeys.isOutcomeKey(key) && !OutcomeRecord.isErased(value)) {
                visitOutcome(value, null);
            }
        });
        records.scanFirstVersions(this::mayHaveLaterGuard, this::visitEvent);
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
    static byte[] getBytes(ByteBuffer key) {
        return key.array();
    }

    Verdict compareValues(ByteBuffer wrappedKey, byte[] ownValue, byte[] candidate) throws IOException {
        byte[] key = getBytes(wrappedKey);
        Writer writer = findWriter(wrappedKey);
        if (writer != null && writer.offset > source.offset()) {
            return Verdict.KEEP_OWN;
        }
        CheckpointSummary.Stream stream = StoredValues.getStream(own, key);
        if (RecordKeys.isStateKey(key, 0)
                && !stream.keepsAllOutcomes()
                && mayGuardsUpdateState(stream)
                && stream.expiredTime() > 0) {
            // The outcome of a guarded append expires with its event, and that of a late event before earlier ones.
            long expiryOffset = records.findExpiryOffset(stream.definition().id());
            if (!hasAllRecentOutcomes(stream)) {
                boolean isExplainedByPurge =
                        expiryOffset <= source.offset() && own.tombstones().countAfter(source.offset()) > 0;
                return isExplainedByPurge && (writer == null || !matchesWriter(key, ownValue, writer))
                        ? Verdict.UNKNOWN
                        : Verdict.KEEP_OWN;
            }
            if (writer == null || writer.offset < expiryOffset) {
                return Verdict.UNKNOWN;
            }
        }
        if (writer == null) {
            return Verdict.UNKNOWN;
        }
        if (matchesWriter(key, ownValue, writer)) {
            return Verdict.KEEP_OWN;
        }
        Writer lastApproval = own.hasChangedSchema() ? lastApprovalsByKey.getOrDefault(wrappedKey, writer) : writer;
        return matchesWriter(key, candidate, writer) && matchesWriter(key, candidate, lastApproval)
                ? Verdict.ADOPT_CANDIDATE
                : Verdict.UNKNOWN;
    }

    private boolean matchesWriter(byte[] key, byte[] value, Writer writer) {
        return writer.fields != null && StoredValues.matchesOutcome(own, key, value, writer.fields);
    }

    /** Returns whether the records have every outcome of the stream after the source's checkpoint. Only then is a difference a loss. */
    private boolean hasAllRecentOutcomes(CheckpointSummary.Stream stream) throws IOException {
        int streamId = stream.definition().id();
        Boolean known = hasRecentOutcomesByStream.get(streamId);
        if (known != null) {
            return known;
        }
        long firstNumber = streamId < source.streams().size()
                ? source.streams().get(streamId).outcomeCount()
                : 0;
        Set<Long> feedNumbers = new HashSet<>();
        records.scanRecords(SegmentKind.PERMANENT, (key, _) -> {
            if (RecordKeys.isFeedKey(key)
                    && RecordKeys.readStreamId(new ByteReader(key)) == streamId
                    && StoredValues.readFeedNumber(key) >= firstNumber) {
                feedNumbers.add(StoredValues.readFeedNumber(key));
            }
        });
        var guardCount = new AtomicLong();
        records.scanFirstVersions(
                segment -> segment.streamId() == streamId && segment.endOffset() > source.offset(), (_, value) -> {
                    EventRecord event = EventRecord.decode(value);
                    guardCount.addAndGet(
                            event.offset() > source.offset() && event.fieldsOffset() > event.outcomeOffset() ? 1 : 0);
                });
        boolean hasAll = feedNumbers.size() + guardCount.get() >= stream.outcomeCount() - firstNumber;
        hasRecentOutcomesByStream.put(streamId, hasAll);
        return hasAll;
    }

    private @Nullable Writer findWriter(ByteBuffer key) {
        ByteBuffer primaryKey = StoredValues.createPrimaryStateKey(getBytes(key));
        boolean isLocalState = RecordKeys.isStateKey(getBytes(key), 0) && !primaryKey.equals(key);
        Writer local = isLocalState ? localWritersByPrimaryKey.get(primaryKey) : null;
        Writer exact = writersByKey.get(key);
        return local == null || exact == null ? (local == null ? exact : local) : selectLater(local, exact);
    }

    private boolean mayHaveLaterGuard(Segment segment) {
        CheckpointSummary.Stream stream = own.streams().get(segment.streamId());
        return !stream.keepsAllOutcomes()
                && mayGuardsUpdateState(stream)
                && disputedKeys.stream().anyMatch(key -> {
                    Writer writer = findWriter(key);
                    return RecordKeys.isStateKey(getBytes(key), 0)
                            && RecordKeys.readStreamId(new ByteReader(getBytes(key))) == segment.streamId()
                            && (writer == null || writer.offset < Math.min(segment.endOffset(), source.offset() + 1));
                });
    }

    private boolean mayGuardsUpdateState(CheckpointSummary.Stream stream) {
        return !own.hasSameDecisions(source)
                || stream.definition().decisions().stream()
                        .anyMatch(decision -> decision.target() == DecisionTarget.APPEND
                                && (decision.isDropped()
                                        || !decision.stateUpdates().isEmpty()));
    }

    private void visitEvent(byte[] key, byte[] value) {
        if (primaryStateKeys.contains(StoredValues.createPrimaryStateKey(key))) {
            StreamDefinition stream = StoredValues.getStream(own, key).definition();
            EventRecord event = EventRecord.decode(value);
            byte[] outcome = event.findOutcome(stream.name(), key);
            if (outcome != null) {
                visitOutcome(outcome, event.loadFields(new FieldValues(stream.fields())));
            }
        }
    }

    /** {@code event} is that of a guarded append. */
    private void visitOutcome(byte[] value, @Nullable FieldValues event) {
        EncodedOutcome outcome = OutcomeRecord.decodeOutcome(value);
        DecisionBody body = DecisionBody.decode(outcome.request().array());
        ByteBuffer primaryKey = ByteBuffer.wrap(body.createStateKey());
        if (!outcome.isApproved() || !primaryStateKeys.contains(primaryKey)) {
            return;
        }
        StreamDefinition stream = own.streams().get(body.streamId()).definition();
        DecisionDefinition decision = stream.decisions().get(body.decisionIndex());
        long offset = outcome.position().offset();
        // The present schema does not say what such a decision has updated.
        boolean isOfOtherSchema = decision.isDropped() || (offset > source.offset() && !own.hasSameDecisions(source));
        if (decision.target() == DecisionTarget.EVENT) {
            var eventWriter = new Writer(offset, StoredValues.copyBytes(outcome.eventValues()));
            addWriter(lastApprovalsByKey, body.createEventKey(), eventWriter);
            if (isOfOtherSchema || !decision.eventUpdates().isEmpty()) {
                addWriter(writersByKey, body.createEventKey(), eventWriter);
            }
        }
        var writer = new Writer(offset, StoredValues.copyBytes(outcome.state()));
        addWriter(lastApprovalsByKey, body.createStateKey(), writer);
        for (int keyIndex = 0; keyIndex < stream.keys().size(); keyIndex++) {
            KeyDefinition key = stream.keys().get(keyIndex);
            if (isOfOtherSchema ? !key.isSecondary() : updatesState(stream, decision, keyIndex)) {
                boolean isKnown = keyIndex == 0 || (!isOfOtherSchema && decision.target() != DecisionTarget.EVENT);
                byte[] stateKey = keyIndex == 0
                        ? body.createStateKey()
                        : isKnown ? localKeys.findStateKey(key, body, event) : null;
                if (stateKey != null) {
                    addWriter(writersByKey, stateKey, writer);
                } else {
                    localWritersByPrimaryKey.merge(primaryKey, new Writer(offset, null), LastWriters::selectLater);
                }
            }
        }
    }

    private static boolean updatesState(StreamDefinition stream, DecisionDefinition decision, int keyIndex) {
        return decision.stateUpdates().keySet().stream()
                .anyMatch(id -> stream.stateFields().get(id).keyIndex() == keyIndex);
    }

    private void addWriter(Map<ByteBuffer, Writer> writers, byte[] key, Writer writer) {
        if (disputedKeys.contains(ByteBuffer.wrap(key))) {
            writers.merge(ByteBuffer.wrap(key), writer, LastWriters::selectLater);
        }
    }

    private static Writer selectLater(Writer first, Writer second) {
        return first.offset >= second.offset ? first : second;
    }
}
