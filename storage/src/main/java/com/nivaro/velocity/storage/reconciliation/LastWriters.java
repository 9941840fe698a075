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
import com.nivaro.velocity.protocol.Limits;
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
    private record Writer(long offset, long time, byte @Nullable [] fields) {}

    private final CheckpointSummary own;
    private final CheckpointSummary source;
    private final Set<ByteBuffer> disputedKeys;
    private final Set<ByteBuffer> primaryStateKeys = new HashSet<>();
    private final Map<ByteBuffer, Writer> writersByKey = new HashMap<>();
    private final Map<ByteBuffer, Writer> localWritersByPrimaryKey = new HashMap<>();
    private final LocalKeys localKeys = new LocalKeys();

    /** Searches {@code records}, which are those of the checkpoint {@code own}. That continues {@code source}. */
    LastWriters(SnapshotRecords records, CheckpointSummary own, CheckpointSummary source, Set<ByteBuffer> disputedKeys)
            throws IOException {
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

    Verdict compareValues(ByteBuffer wrappedKey, byte[] ownValue, byte[] candidate) {
        byte[] key = getBytes(wrappedKey);
        Writer writer = findWriter(wrappedKey);
        if (writer != null && writer.offset > source.offset()) {
            return Verdict.KEEP_OWN;
        }
        CheckpointSummary.Stream stream = StoredValues.getStream(own, key);
        long expiredLogTime = stream.expiredTime() + Limits.MAX_FUTURE_MILLIS;
        if (RecordKeys.isStateKey(key, 0)
                && !stream.keepsAllOutcomes()
                && mayGuardsUpdateState(stream)
                && stream.expiredTime() > 0
                && (writer == null || writer.time <= expiredLogTime)) {
            // The last decision may have expired with its event.
            return source.logTime() <= expiredLogTime ? Verdict.KEEP_OWN : Verdict.UNKNOWN;
        }
        if (writer == null || writer.fields == null) {
            return Verdict.UNKNOWN;
        }
        if (StoredValues.matchesOutcome(own, key, ownValue, writer.fields)) {
            return Verdict.KEEP_OWN;
        }
        return StoredValues.matchesOutcome(own, key, candidate, writer.fields)
                ? Verdict.ADOPT_CANDIDATE
                : Verdict.UNKNOWN;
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
        if (decision.target() == DecisionTarget.EVENT
                && (isOfOtherSchema || !decision.eventUpdates().isEmpty())) {
            addWriter(
                    body.createEventKey(),
                    new Writer(offset, outcome.time(), StoredValues.copyBytes(outcome.eventValues())));
        }
        var writer = new Writer(offset, outcome.time(), StoredValues.copyBytes(outcome.state()));
        for (int keyIndex = 0; keyIndex < stream.keys().size(); keyIndex++) {
            KeyDefinition key = stream.keys().get(keyIndex);
            if (isOfOtherSchema ? !key.isSecondary() : updatesState(stream, decision, keyIndex)) {
                boolean isKnown = keyIndex == 0 || (!isOfOtherSchema && decision.target() != DecisionTarget.EVENT);
                byte[] stateKey = keyIndex == 0
                        ? body.createStateKey()
                        : isKnown ? localKeys.findStateKey(key, body, event) : null;
                if (stateKey != null) {
                    addWriter(stateKey, writer);
                } else {
                    localWritersByPrimaryKey.merge(
                            primaryKey, new Writer(offset, outcome.time(), null), LastWriters::selectLater);
                }
            }
        }
    }

    private static boolean updatesState(StreamDefinition stream, DecisionDefinition decision, int keyIndex) {
        return decision.stateUpdates().keySet().stream()
                .anyMatch(id -> stream.stateFields().get(id).keyIndex() == keyIndex);
    }

    private void addWriter(byte[] key, Writer writer) {
        if (disputedKeys.contains(ByteBuffer.wrap(key))) {
            writersByKey.merge(ByteBuffer.wrap(key), writer, LastWriters::selectLater);
        }
    }

    private static Writer selectLater(Writer first, Writer second) {
        return first.offset >= second.offset ? first : second;
    }
}
