package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.LocalKeys;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Searches a snapshot for key state that lacks the update of its last decision. It checks the fields that only decisions on a key update, because
 * only their outcomes are permanent and name the key. After a change of the schema, any later approval of the primary key may have updated them.
 */
public final class KeyStateAudit {
    /** A decision on a key has three permanent records, and takes about 400 bytes of heap here. */
    private static final long RECORD_COUNT_PER_PASS = 300_000;

    private record Update(EncodedOutcome outcome, Set<Integer> fieldIds) {}

    private final SnapshotRecords records;
    private final CheckpointSummary summary;
    private final Map<Integer, Set<Integer>> checkedFieldIdsByStream = new HashMap<>();
    private final LocalKeys localKeys = new LocalKeys();

    /** {@code records} are those of the checkpoint with {@code summary}. */
    public KeyStateAudit(SnapshotRecords records, CheckpointSummary summary) {
        this.records = records;
        this.summary = summary;
        for (CheckpointSummary.Stream stream : summary.streams()) {
            Set<Integer> fieldIds = summary.hasChangedSchema() && !stream.keepsAllOutcomes()
                    ? Set.of()
                    : listCheckedFieldIds(stream.definition());
            if (!fieldIds.isEmpty()) {
                checkedFieldIdsByStream.put(stream.definition().id(), fieldIds);
            }
        }
    }

    /** Returns the idempotency keys of the decisions whose update is missing. */
    public SortedSet<String> listKeysWithoutUpdate() throws IOException {
        SortedSet<String> idempotencyKeys = new TreeSet<>();
        long passCount = checkedFieldIdsByStream.isEmpty()
                ? 0
                : Math.ceilDiv(records.countRecords(SegmentKind.PERMANENT), RECORD_COUNT_PER_PASS);
        for (long pass = 0; pass < passCount; pass++) {
            Map<ByteBuffer, Update> updatesByKey = findLastUpdates(pass, passCount);
            Map<ByteBuffer, byte[]> valuesByKey = new HashMap<>();
            records.scanRecords(SegmentKind.KEY_STATE, (key, value) -> {
                if (updatesByKey.containsKey(ByteBuffer.wrap(key))) {
                    valuesByKey.put(ByteBuffer.wrap(key), value);
                }
            });
            updatesByKey.forEach((key, update) -> {
                byte[] value = valuesByKey.getOrDefault(key, KeyStateRecord.EMPTY);
                byte[] fields = StoredValues.copyBytes(update.outcome.state());
                if (!StoredValues.matchesOutcome(
                        summary, LastWriters.getBytes(key), value, fields, update.fieldIds::contains)) {
                    idempotencyKeys.add(update.outcome.request().readIdempotencyKey());
                }
            });
        }
        return idempotencyKeys;
    }

    /** The schema does not say what a dropped decision has updated. */
    private static Set<Integer> listCheckedFieldIds(StreamDefinition stream) {
        Set<Integer> fieldIds = new HashSet<>();
        if (stream.decisions().stream().noneMatch(DecisionDefinition::isDropped)) {
            stream.decisions()
                    .forEach(decision -> fieldIds.addAll(decision.stateUpdates().keySet()));
            stream.decisions().stream()
                    .filter(decision -> decision.target() != DecisionTarget.KEY)
                    .forEach(decision ->
                            fieldIds.removeAll(decision.stateUpdates().keySet()));
        }
        return fieldIds;
    }

    private Map<ByteBuffer, Update> findLastUpdates(long pass, long passCount) throws IOException {
        Map<ByteBuffer, Update> updatesByKey = new HashMap<>();
        Map<ByteBuffer, Long> lastOffsetsByPrimaryKey = new HashMap<>();
        records.scanRecords(SegmentKind.PERMANENT, (key, value) -> {
            if (!RecordKeys.isOutcomeKey(key) || summary.tombstones().hidesOutcome(value)) {
                return;
            }
            EncodedOutcome outcome = OutcomeRecord.decodeOutcome(value);
            DecisionBody body = DecisionBody.decode(outcome.request().array());
            byte[] primaryKey = body.createStateKey();
            if (outcome.isApproved()
                    && Integer.toUnsignedLong(Hashes.computeCrc32c(primaryKey, primaryKey.length)) % passCount
                            == pass) {
                addUpdates(outcome, body, updatesByKey);
                if (summary.hasChangedSchema()) {
                    lastOffsetsByPrimaryKey.merge(
                            ByteBuffer.wrap(primaryKey), outcome.position().offset(), Math::max);
                }
            }
        });
        updatesByKey
                .entrySet()
                .removeIf(entry -> entry.getValue().outcome.position().offset()
                        < lastOffsetsByPrimaryKey.getOrDefault(
                                StoredValues.createPrimaryStateKey(LastWriters.getBytes(entry.getKey())), 0L));
        return updatesByKey;
    }

    private void addUpdates(EncodedOutcome outcome, DecisionBody body, Map<ByteBuffer, Update> updatesByKey) {
        StreamDefinition stream = summary.streams().get(body.streamId()).definition();
        DecisionDefinition decision = stream.decisions().get(body.decisionIndex());
        Set<Integer> fieldIds = new HashSet<>(decision.stateUpdates().keySet());
        fieldIds.retainAll(checkedFieldIdsByStream.getOrDefault(body.streamId(), Set.of()));
        for (int fieldId : fieldIds) {
            KeyDefinition key =
                    stream.keys().get(stream.stateFields().get(fieldId).keyIndex());
            byte[] stateKey = localKeys.findStateKey(key, body, null);
            if (stateKey != null) {
                updatesByKey.merge(
                        ByteBuffer.wrap(stateKey),
                        new Update(outcome, fieldIds),
                        (first, second) -> first.outcome.position().offset()
                                        >= second.outcome.position().offset()
                                ? first
                                : second);
            }
        }
    }
}
