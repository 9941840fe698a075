package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.Completeness;
import com.nivaro.velocity.storage.reconciliation.KeyStateAudit;
import com.nivaro.velocity.storage.reconciliation.OutcomeAudit;
import com.nivaro.velocity.storage.reconciliation.SnapshotRecords;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a store that release 0.4.0 may have left without some records ({@code journal/design/reconciliation.md}). It merges the records of the
 * stores that this one has replaced and of each peer, and then audits the outcomes. One thread at a time calls {@link #advanceReconciliation}; the
 * other methods are thread-safe and do not block.
 */
public final class StoreReconciliation {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreReconciliation.class);

    /** A transfer connection to another replica of the partition. */
    public record Connection(InputStream input, OutputStream output, Closeable closer) implements Closeable {
        @Override
        public void close() throws IOException {
            closer.close();
        }
    }

    /** The other replicas of the partition. */
    public interface Peers {
        Collection<Integer> listNodeIds();

        /** Returns false if the node is down, or runs a release that cannot compare records. */
        boolean isAvailable(int nodeId);

        Connection openConnection(int nodeId) throws IOException;

        /** Waits briefly for this replica's next checkpoint, after {@code waitCount} such waits. Returns false at a timeout. */
        boolean waitForCheckpoint(int waitCount) throws IOException;
    }

    /** What has been done for one store. It is not stored, so a start repeats it. */
    private static final class Progress {
        final long storeNumber;

        /** A peer's checkpoint before this log index need not have all that the store lacks. */
        final long minimumIndex;

        final SourceMerger merger;
        final Set<Integer> mergedNodeIds = new HashSet<>();
        boolean hasProvenSource;
        volatile boolean isAudited;

        Progress(Manifest manifest, SourceMerger merger) {
            storeNumber = manifest.storeNumber();
            minimumIndex = manifest.getIndex();
            this.merger = merger;
        }
    }

    private final int partition;
    private final CommittedFiles files;
    private final StoreSnapshots snapshots;
    private final StoreTransfers transfers;
    private final SupersededStores superseded;
    private final UnloggedFindings findings;
    private volatile @Nullable Progress progress;
    private volatile long emptiedStoreNumber;

    StoreReconciliation(
            CommittedFiles files,
            StoreSnapshots snapshots,
            StoreTransfers transfers,
            SupersededStores superseded,
            UnloggedFindings findings) {
        this.findings = findings;
        partition = files.getManifest().partition();
        this.files = files;
        this.snapshots = snapshots;
        this.transfers = transfers;
        this.superseded = superseded;
    }

    /** Returns whether the store has yet to be compared with the other replicas. */
    public boolean isPending() {
        Manifest manifest = files.getManifest();
        Progress current = progress;
        return manifest.checkpoint() != null
                && !isProven(manifest)
                && (current == null || current.storeNumber != manifest.storeNumber() || !current.isAudited);
    }

    /** Describes what the audit has found and no replica can repair, until {@link #confirmFinding}. */
    public @Nullable String getFinding() {
        return findings.findFirst();
    }

    /** Call it once the partition's log has {@code loggedFinding}. The store counts as complete only afterwards. */
    public void confirmFinding(String loggedFinding) {
        findings.removeFinding(loggedFinding);
    }

    /**
     * Does what is possible now, and returns at once if nothing is left. After an exception, the next call continues.
     *
     * @param canStoreResult whether feature level 4 is active
     */
    public void advanceReconciliation(CheckpointSummary.Reader reader, Peers peers, boolean canStoreResult, Pacer pacer)
            throws IOException {
        findings.storeChanges();
        Manifest manifest = files.getManifest();
        if (manifest.checkpoint() == null || (isProven(manifest) && emptiedStoreNumber == manifest.storeNumber())) {
            return;
        }
        var store = new RunningStore(files, snapshots, manifest.storeNumber(), reader, pacer);
        if (isProven(manifest)) {
            for (Path directory : listSuperseded(manifest.storeNumber())) {
                releaseSuperseded(directory, store, null);
            }
            emptiedStoreNumber = manifest.storeNumber();
            return;
        }
        Progress current = progress;
        if (current == null || current.storeNumber != manifest.storeNumber()) {
            current = new Progress(manifest, new SourceMerger(store, transfers, peers));
            progress = current;
        }
        try {
            if (!current.isAudited && tryMergeSources(current, peers)) {
                auditOutcomes(current);
            }
        } catch (MalformedDataException cause) {
            throw new IOException("malformed records: " + cause.getMessage(), cause);
        }
        if (current.isAudited && canStoreResult && findings.findFirst() == null) {
            current.merger.getStore().markProven();
        }
    }

    private static boolean isProven(Manifest manifest) {
        return manifest.history().segments().completeness() == Completeness.PROVEN;
    }

    /** A later copy can add a directory at any time, and that has the number of the present store or a higher one. */
    private List<Path> listSuperseded(long storeNumber) throws IOException {
        return superseded.listDirectories().stream()
                .filter(directory -> PartitionPaths.getSupersededNumber(directory) < storeNumber)
                .toList();
    }

    /** Returns false while a source is left. One that is proven has the records of all others. */
    private boolean tryMergeSources(Progress current, Peers peers) throws IOException {
        for (Path directory : listSuperseded(current.storeNumber)) {
            releaseSuperseded(directory, current.merger.getStore(), current.merger);
        }
        if (!current.merger.getStore().readSummary().mayFollowCatchUpByRecords()) {
            return true;
        }
        IOException failure = null;
        for (int nodeId : peers.listNodeIds()) {
            if (!current.hasProvenSource && !current.mergedNodeIds.contains(nodeId) && peers.isAvailable(nodeId)) {
                try {
                    mergePeer(current, peers, nodeId);
                } catch (IOException cause) {
                    failure = cause;
                }
            }
        }
        boolean isComplete = current.hasProvenSource || current.mergedNodeIds.containsAll(peers.listNodeIds());
        if (!isComplete && failure != null) {
            throw failure;
        }
        return isComplete;
    }

    private void mergePeer(Progress current, Peers peers, int nodeId) throws IOException {
        SourceMerger.Result result = current.merger.mergeSource("node " + nodeId, (query, visitor) -> {
            try (Connection connection = peers.openConnection(nodeId)) {
                return RecordExchange.requestRecords(
                        new TransferStream(connection.input(), connection.output()),
                        new RecordExchange.Request(current.minimumIndex, query),
                        visitor);
            }
        });
        current.hasProvenSource |= result == SourceMerger.Result.MERGED_PROVEN;
        if (result == SourceMerger.Result.MERGED) {
            current.mergedNodeIds.add(nodeId);
        }
    }

    /** Audits a store that a copy has replaced, merges it unless {@code merger} is null, and discards it. */
    private void releaseSuperseded(Path directory, RunningStore store, @Nullable SourceMerger merger)
            throws IOException {
        Manifest manifest;
        try {
            manifest = Manifest.readFrom(directory, partition);
        } catch (DamagedStoreException damage) {
            LOGGER.warn("Partition {} cannot use the records in {}: {}", partition, directory, damage.getMessage());
            superseded.discardStore(directory);
            return;
        }
        try (var records = new SnapshotRecords(directory, manifest.history().segments(), store.pacer())) {
            records.tolerateDamage();
            CheckpointSummary summary = store.reader()
                    .readSummary(Objects.requireNonNull(manifest.checkpoint()).metadata());
            if (!isProven(manifest) && store.readSummary().continuesFrom(summary)) {
                OutcomeAudit.Findings found = new OutcomeAudit(store, records, summary, true).runAudit();
                if (!records.hasSkippedDamage()) {
                    reportFinding(describeFindings(found));
                }
            }
            if (merger != null) {
                // It can be older than what the copy lacks, so it never ends the reconciliation.
                var _ = merger.mergeSource("its former store", (query, visitor) -> {
                    query.selectRecords(records, visitor);
                    return RecordExchange.Origin.create(manifest, !records.hasSkippedDamage());
                });
            }
        }
        superseded.discardStore(directory);
    }

    private void auditOutcomes(Progress current) throws IOException {
        RunningStore store = current.merger.getStore();
        List<String> parts = new ArrayList<>();
        store.readSnapshot((records, summary) -> {
            if (summary.mayFollowCatchUpByRecords()) {
                parts.addAll(describeFindings(new OutcomeAudit(store, records, summary, false).runAudit()));
                describeKeyState(new KeyStateAudit(records, summary).listKeysWithoutUpdate(), parts);
            }
        });
        if (current.merger.getUnorderedStateCount() > 0) {
            parts.add("the replicas differ in the state of keys: " + current.merger.getUnorderedStateCount());
        }
        reportFinding(parts);
        LOGGER.info("Partition {} has compared its records with those of the other replicas", partition);
        current.isAudited = true;
    }

    private void reportFinding(List<String> parts) throws IOException {
        if (!parts.isEmpty()) {
            String finding = String.join(", ", parts);
            LOGGER.error("Partition {} has lost records in a way that no replica can repair: {}", partition, finding);
            findings.addFinding(finding);
        }
    }

    private void describeKeyState(Set<String> idempotencyKeys, List<String> parts) {
        idempotencyKeys.forEach(key -> LOGGER.error(
                "Partition {} lacks the key state that was approved with the idempotency key {}", partition, key));
        if (!idempotencyKeys.isEmpty()) {
            parts.add("approvals whose key state no replica has: " + idempotencyKeys.size());
        }
    }

    private List<String> describeFindings(OutcomeAudit.Findings found) {
        List<String> parts = new ArrayList<>();
        found.repeatedKeys()
                .forEach(key ->
                        LOGGER.error("Partition {} has decided twice on the idempotency key {}", partition, key));
        found.keysWithoutUpdate()
                .forEach(key -> LOGGER.error(
                        "Partition {} lacks an update of the event that was approved with the idempotency key {}",
                        partition,
                        key));
        if (!found.repeatedKeys().isEmpty()) {
            parts.add("idempotency keys that were decided twice: "
                    + found.repeatedKeys().size());
        }
        if (found.missingOutcomeCount() > 0) {
            parts.add("outcomes that no replica has: " + found.missingOutcomeCount());
        }
        if (!found.keysWithoutUpdate().isEmpty()) {
            parts.add("approvals of events that lack an update: "
                    + found.keysWithoutUpdate().size());
        }
        return parts;
    }
}
