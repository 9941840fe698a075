package com.nivaro.velocity.storage.reconciliation;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import com.nivaro.velocity.storage.reconciliation.LastWriters.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds to one store what other replicas have and it lacks. It removes nothing. Not thread-safe. */
public final class RecordMerger {
    private static final int LOOKUP_BATCH_SIZE = 64;

    /** {@code ownValue} was read before the snapshot that decides, so it is that snapshot's value if the store still has it afterwards. */
    private record Dispute(ByteBuffer wrappedKey, byte @Nullable [] ownValue, List<byte[]> versions) {
        byte[] getKey() {
            return LastWriters.getBytes(wrappedKey);
        }
    }

    private final RepairedStore store;
    private final Set<ByteBuffer> unorderedStateKeys = new HashSet<>();
    private long addedCount;

    public RecordMerger(RepairedStore store) {
        this.store = store;
    }

    public long getAddedCount() {
        return addedCount;
    }

    /** Returns the number of keys whose state differs from another replica's, while nothing shows which is the newer. */
    public int getUnorderedStateCount() {
        return unorderedStateKeys.size();
    }

    /**
     * The store's checkpoint must continue {@code source}, from which the candidates are.
     *
     * @param isSourceIntact false if damage may have hidden the newest version of a key
     */
    public void mergeRecords(Candidates candidates, CheckpointSummary source, boolean isSourceIntact)
            throws IOException {
        var permanent = new PermanentRepair();
        List<Dispute> disputes = new ArrayList<>();
        for (List<ByteBuffer> keys :
                Lists.partition(List.copyOf(candidates.getVersionsByKey().keySet()), LOOKUP_BATCH_SIZE)) {
            List<byte @Nullable []> ownValues = store.readRecords(Lists.transform(keys, LastWriters::getBytes));
            for (int index = 0; index < keys.size(); index++) {
                var dispute = new Dispute(
                        keys.get(index),
                        ownValues.get(index),
                        candidates.getVersionsByKey().getOrDefault(keys.get(index), List.of()));
                byte[] key = dispute.getKey();
                if (RecordKeys.isEventKey(key) || RecordKeys.isStateKey(key, 0)) {
                    if (!Arrays.equals(dispute.ownValue, dispute.versions.getLast())) {
                        disputes.add(dispute);
                    }
                } else if (dispute.ownValue == null) {
                    dispute.versions.forEach(value -> permanent.addRecord(key, value));
                }
            }
        }
        // The outcomes are first, because they decide the disputes.
        if (permanent.countRecords() > 0) {
            store.runUpdate(permanent);
            addedCount += permanent.countRecords();
        }
        List<Dispute> adopted = new ArrayList<>();
        if (!disputes.isEmpty()) {
            store.readSnapshot(
                    (records, own) -> adopted.addAll(selectNewer(disputes, records, own, source, isSourceIntact)));
        }
        if (!adopted.isEmpty()) {
            store.runUpdate((history, summary, committer) -> appendVersions(adopted, history, summary, committer));
        }
    }

    private List<Dispute> selectNewer(
            List<Dispute> disputes,
            SnapshotRecords records,
            CheckpointSummary own,
            CheckpointSummary source,
            boolean isSourceIntact)
            throws IOException {
        List<Dispute> relevant =
                disputes.stream().filter(dispute -> isRetained(dispute, own)).toList();
        var writers = new LastWriters(
                records, own, source, relevant.stream().map(Dispute::wrappedKey).collect(Collectors.toSet()));
        List<Dispute> adopted = new ArrayList<>();
        for (Dispute dispute : relevant) {
            Verdict verdict = compareValues(dispute, writers);
            if (verdict == Verdict.ADOPT_CANDIDATE) {
                adopted.add(dispute);
                unorderedStateKeys.remove(dispute.wrappedKey);
            } else if (verdict == Verdict.UNKNOWN && isSourceIntact && RecordKeys.isStateKey(dispute.getKey(), 0)) {
                unorderedStateKeys.add(dispute.wrappedKey);
            }
        }
        return adopted;
    }

    /** Returns false for an erased key, and for an event that has expired, whose id may have been used again. */
    private static boolean isRetained(Dispute dispute, CheckpointSummary own) {
        byte[] key = dispute.getKey();
        byte[] candidate = dispute.versions.getLast();
        return !own.tombstones().containsKeyOf(key)
                && (!RecordKeys.isEventKey(key)
                        || (dispute.ownValue != null
                                && !StoredValues.hasExpired(own, key, candidate)
                                && EventRecord.decode(dispute.ownValue).offset()
                                        == EventRecord.decode(candidate).offset()));
    }

    private static Verdict compareValues(Dispute dispute, LastWriters writers) throws IOException {
        byte[] candidate = dispute.versions.getLast();
        if (dispute.ownValue == null) {
            return Verdict.ADOPT_CANDIDATE;
        }
        if (RecordKeys.isEventKey(dispute.getKey())) {
            EventRecord own = EventRecord.decode(dispute.ownValue);
            EventRecord other = EventRecord.decode(candidate);
            if (StoredValues.hasSameMutableFields(own, other)) {
                return other.conflictTime() > own.conflictTime() ? Verdict.ADOPT_CANDIDATE : Verdict.KEEP_OWN;
            }
            // An update sets mutable fields, and no later one removes them.
            if (own.mutableFieldsLength() == 0 || other.mutableFieldsLength() == 0) {
                return own.mutableFieldsLength() == 0 ? Verdict.ADOPT_CANDIDATE : Verdict.KEEP_OWN;
            }
        }
        return writers.compareValues(dispute.wrappedKey, dispute.ownValue, candidate);
    }

    /** A value that a checkpoint has put meanwhile is newer than both, and stays. */
    private void appendVersions(
            List<Dispute> adopted, HistoryStore history, CheckpointSummary summary, HistoryUpdate.Committer committer)
            throws IOException {
        List<Dispute> unchanged = new ArrayList<>();
        for (Dispute dispute : adopted) {
            if (Arrays.equals(history.readRecords(List.of(dispute.getKey())).getFirst(), dispute.ownValue)
                    && isRetained(dispute, summary)) {
                unchanged.add(dispute);
            }
        }
        history.appendRepairs(
                appender -> {
                    for (Dispute dispute : unchanged) {
                        for (byte[] value : dispute.versions) {
                            appender.addCopiedRecord(
                                    false,
                                    Bytes.concat(dispute.getKey(), value),
                                    dispute.getKey().length,
                                    value.length);
                        }
                    }
                },
                summary.logTime(),
                committer);
        addedCount += unchanged.size();
    }
}
