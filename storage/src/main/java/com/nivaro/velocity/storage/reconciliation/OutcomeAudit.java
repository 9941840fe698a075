package com.nivaro.velocity.storage.reconciliation;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Searches a snapshot for what no other replica can repair: an idempotency key with two outcomes, a number that its feed lacks, and an event with fewer
 * updates than approvals. Hashes select the suspects, and a second scan compares their keys in full. One instance runs one audit.
 */
public final class OutcomeAudit {
    /** The hashes of one pass take about 8 bytes per record. */
    private static final long RECORD_COUNT_PER_PASS = 4_000_000;

    /** The low bits of a hash of a key are replaced by those of a hash of its value. */
    private static final long VALUE_MASK = (1L << 24) - 1;

    private final RepairedStore store;
    private final SnapshotRecords records;
    private final CheckpointSummary summary;
    private final boolean isSuperseded;
    private final Set<Long> suspectHashes = new HashSet<>();
    private final Map<Integer, BitSet> feedNumbersByStream = new HashMap<>();

    /**
     * The result of an audit.
     *
     * @param repeatedKeys the idempotency keys with two outcomes or two bindings
     * @param keysWithoutUpdate the idempotency keys of the approvals of those events that lack an update
     */
    public record Findings(
            SortedSet<String> repeatedKeys, long missingOutcomeCount, SortedSet<String> keysWithoutUpdate) {}

    private interface Visitor {
        /** Receives the record key of an outcome with the key of its feed record, or a binding. */
        void visitUse(byte[] key, byte[] value);

        void visitUpdate(byte[] eventKey, EncodedOutcome approval);
    }

    /**
     * {@code records} are those of the checkpoint with {@code summary}.
     *
     * @param isSuperseded whether {@code store} has replaced that checkpoint. What it merely lacks is then no finding, but a decision that has followed is.
     */
    public OutcomeAudit(RepairedStore store, SnapshotRecords records, CheckpointSummary summary, boolean isSuperseded) {
        this.isSuperseded = isSuperseded;
        this.store = store;
        this.records = records;
        this.summary = summary;
    }

    public Findings runAudit() throws IOException {
        long passCount = Math.ceilDiv(records.countRecords(SegmentKind.PERMANENT), RECORD_COUNT_PER_PASS);
        for (long pass = 0; pass < passCount; pass++) {
            findSuspects(pass, passCount);
        }
        var findings = new Findings(new TreeSet<>(), isSuperseded ? 0 : countMissingOutcomes(), new TreeSet<>());
        if (!suspectHashes.isEmpty()) {
            confirmSuspects(findings);
        }
        return findings;
    }

    private long countMissingOutcomes() {
        return summary.streams().stream()
                .filter(OutcomeAudit::hasCountableFeed)
                .mapToLong(stream -> stream.outcomeCount()
                        - feedNumbersByStream
                                .getOrDefault(stream.definition().id(), new BitSet())
                                .cardinality())
                .sum();
    }

    private static boolean hasCountableFeed(CheckpointSummary.Stream stream) {
        return stream.keepsAllOutcomes() && stream.outcomeCount() <= Integer.MAX_VALUE;
    }

    private void findSuspects(long pass, long passCount) throws IOException {
        var uses = new HashList(pass, passCount);
        var approvals = new HashList(pass, passCount);
        scanOutcomes(new Visitor() {
            @Override
            public void visitUse(byte[] key, byte[] value) {
                uses.addHash(key, Hashes.computeCrc32c(value, value.length));
            }

            @Override
            public void visitUpdate(byte[] eventKey, EncodedOutcome approval) {
                approvals.addHash(eventKey, approval.position().offset());
            }
        });
        long[] usedKeys = uses.listKeyHashes();
        for (int index = 1; index < usedKeys.length; index++) {
            if (usedKeys[index] == usedKeys[index - 1]) {
                suspectHashes.add(usedKeys[index]);
            }
        }
        long[] approvedKeys = approvals.listKeyHashes();
        if (approvedKeys.length == 0) {
            return;
        }
        var updates = new HashList(pass, passCount);
        records.scanRecords(SegmentKind.EVENTS, (key, _) -> updates.addHash(key, updates.count));
        long[] updatedKeys = updates.listKeyHashes();
        int updateIndex = 0;
        for (long approvedKey : approvedKeys) {
            while (updateIndex < updatedKeys.length && updatedKeys[updateIndex] < approvedKey) {
                updateIndex++;
            }
            if (updateIndex < updatedKeys.length && updatedKeys[updateIndex] == approvedKey) {
                updateIndex++;
            } else {
                suspectHashes.add(approvedKey);
            }
        }
    }

    private void confirmSuspects(Findings findings) throws IOException {
        Map<ByteBuffer, byte[]> firstUsesByKey = new HashMap<>();
        Map<ByteBuffer, NavigableMap<Long, EncodedOutcome>> approvalsByEvent = new HashMap<>();
        scanOutcomes(new Visitor() {
            @Override
            public void visitUse(byte[] key, byte[] value) {
                if (suspectHashes.contains(hashKey(key))
                        && !Arrays.equals(firstUsesByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> value), value)) {
                    findings.repeatedKeys.add(PackedText.read(new ByteReader(key, 1, key.length - 1)));
                }
            }

            @Override
            public void visitUpdate(byte[] eventKey, EncodedOutcome approval) {
                if (suspectHashes.contains(hashKey(eventKey))) {
                    approvalsByEvent
                            .computeIfAbsent(ByteBuffer.wrap(eventKey), _ -> new TreeMap<>())
                            .put(approval.position().offset(), approval);
                }
            }
        });
        Map<ByteBuffer, List<byte[]>> updatesByEvent = new HashMap<>();
        records.scanRecords(SegmentKind.EVENTS, (key, value) -> {
            if (approvalsByEvent.containsKey(ByteBuffer.wrap(key))) {
                updatesByEvent
                        .computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>())
                        .add(value);
            }
        });
        for (Map.Entry<ByteBuffer, NavigableMap<Long, EncodedOutcome>> entry : approvalsByEvent.entrySet()) {
            listApprovalsWithoutUpdate(
                            LastWriters.getBytes(entry.getKey()),
                            entry.getValue(),
                            updatesByEvent.getOrDefault(entry.getKey(), List.of()))
                    .forEach(approval ->
                            findings.keysWithoutUpdate.add(approval.request().readIdempotencyKey()));
        }
    }

    /** Returns all approvals of the event if it lacks the update of one. */
    private List<EncodedOutcome> listApprovalsWithoutUpdate(
            byte[] eventKey, NavigableMap<Long, EncodedOutcome> approvalsByOffset, List<byte[]> updates)
            throws IOException {
        byte[] value = store.readRecords(List.of(eventKey)).getFirst();
        if (value == null || StoredValues.hasExpired(summary, eventKey, value)) {
            return List.of();
        }
        EventRecord event = EventRecord.decode(value);
        // The earlier ones are of an expired event with the same id.
        List<EncodedOutcome> approvals = selectUpdatingApprovals(
                eventKey,
                event,
                approvalsByOffset.tailMap(event.offset(), false).values());
        if (approvals.size() <= updates.size()) {
            return List.of();
        }
        byte[] lastValues = StoredValues.copyBytes(approvals.getLast().eventValues());
        if (updates.isEmpty()) {
            return isSuperseded || StoredValues.matchesOutcome(summary, eventKey, value, lastValues)
                    ? List.of()
                    : approvals;
        }
        // Release 0.1.0 kept only the newest version.
        boolean isLacking = event.logTime() != EventRecord.NO_LOG_TIME
                && (!isSuperseded || StoredValues.matchesOutcome(summary, eventKey, updates.getLast(), lastValues));
        return isLacking ? approvals : List.of();
    }

    /**
     * A decision can have got its update with a later schema. So an approval counts only if it has changed a field that the decision
     * updates now, or if the last that has counted is of the same decision.
     */
    private List<EncodedOutcome> selectUpdatingApprovals(
            byte[] eventKey, EventRecord event, Collection<EncodedOutcome> approvals) {
        List<DecisionDefinition> decisions =
                StoredValues.getStream(summary, eventKey).definition().decisions();
        List<EncodedOutcome> selected = new ArrayList<>();
        byte[] previousValues = StoredValues.encodeFirstValues(summary, eventKey, event);
        for (EncodedOutcome approval : approvals) {
            int decisionIndex = approval.request().decisionIndex();
            byte[] values = StoredValues.copyBytes(approval.eventValues());
            if (StoredValues.differInFields(
                            previousValues,
                            values,
                            decisions.get(decisionIndex).eventUpdates().keySet())
                    || (!selected.isEmpty() && selected.getLast().request().decisionIndex() == decisionIndex)) {
                selected.add(approval);
            }
            previousValues = values;
        }
        return selected;
    }

    private void scanOutcomes(Visitor visitor) throws IOException {
        records.scanRecords(SegmentKind.PERMANENT, (key, value) -> {
            if (RecordKeys.isFeedKey(key)) {
                visitFeedRecord(key, value, visitor);
            } else if (RecordKeys.isBindingKey(key)) {
                visitor.visitUse(key, value);
            }
        });
    }

    private void visitFeedRecord(byte[] key, byte[] value, Visitor visitor) {
        CheckpointSummary.Stream stream = StoredValues.getStream(summary, key);
        long number = StoredValues.readFeedNumber(key);
        if (hasCountableFeed(stream) && number >= 0 && number < stream.outcomeCount()) {
            feedNumbersByStream
                    .computeIfAbsent(stream.definition().id(), _ -> new BitSet())
                    .set((int) number);
        }
        if (!PermanentRepair.hasOutcome(key, value)
                || FeedRecord.isOfAppend(value)
                || summary.tombstones().coversOutcome(value)) {
            return;
        }
        EncodedOutcome outcome = OutcomeRecord.decodeOutcome(value);
        DecisionBody body = DecisionBody.decode(outcome.request().array());
        visitor.visitUse(body.createOutcomeKey(), key);
        DecisionDefinition decision = stream.definition().decisions().get(body.decisionIndex());
        if (outcome.isApproved()
                && decision.target() == DecisionTarget.EVENT
                && !decision.eventUpdates().isEmpty()
                && outcome.time() > stream.expiredTime()) {
            visitor.visitUpdate(body.createEventKey(), outcome);
        }
    }

    private static long hashKey(byte[] key) {
        return Hashing.xxh3_64().hashBytesToLong(key) & ~VALUE_MASK;
    }

    /** The pairs of a key and a number whose key belongs to one pass. */
    private static final class HashList {
        private final long pass;
        private final long passCount;
        private final LongStream.Builder hashes = LongStream.builder();
        long count;

        HashList(long pass, long passCount) {
            this.pass = pass;
            this.passCount = passCount;
        }

        void addHash(byte[] key, long number) {
            long hash = hashKey(key);
            if ((hash >>> Long.bitCount(VALUE_MASK)) % passCount == pass) {
                hashes.add(hash | (number & VALUE_MASK));
                count++;
            }
        }

        /** Returns the sorted hash of the key of each distinct pair. */
        long[] listKeyHashes() {
            long[] sorted = hashes.build().sorted().toArray();
            return IntStream.range(0, sorted.length)
                    .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                    .mapToLong(index -> sorted[index] & ~VALUE_MASK)
                    .toArray();
        }
    }
}
