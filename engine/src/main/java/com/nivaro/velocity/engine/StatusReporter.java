package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.request.RequestMeters;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.state.ArchiveProgress;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a shard and its replicas for {@code velocity status} and for metrics. */
final class StatusReporter {
    private final ShardContext context;
    private final ReplicaSet replicas;
    private final RequestMeters meters;

    StatusReporter(ShardContext context, ReplicaSet replicas, RequestMeters meters) {
        this.context = context;
        this.replicas = replicas;
        this.meters = meters;
    }

    ShardStatus getStatus() {
        long nowNanos = context.clockSampler().readClocks();
        Map<String, Long> counters = new TreeMap<>();
        counters.put("request_count", meters.getRequestCount());
        for (Replica replica : replicas.getAll()) {
            counters.merge("key_count", replica.getState().getKeyCount(), Long::sum);
            counters.merge("outbox_bytes", replica.getState().getOutboxBytes(), Long::sum);
            counters.merge("uncheckpointed_bytes", replica.getState().getUncheckpointedBytes(), Long::sum);
            int unpurgedCount = replica.getReplicaState().getCheckpointer().countUnpurgedKeys();
            if (unpurgedCount > 0) {
                counters.merge(ShardStatus.UNPURGED_ERASURE_COUNT, (long) unpurgedCount, Long::sum);
            }
            if (replica.getRaft().isOwner()
                    && context.host().getFeatureGate().isActive(Feature.FORWARDED_TOMBSTONES)
                    && replica.getState().hasUnfinishedErasure()) {
                counters.merge(ShardStatus.UNFINISHED_ERASURE_COUNT, 1L, Long::sum);
            }
            long timeMillis =
                    Math.max(replica.getState().getLogTime(), context.clock().getTimeMillis());
            if (replica.getRaft().isOwner() && replica.getState().refusesAnyDecision(timeMillis)) {
                counters.merge("refusing_partition_count", 1L, Long::sum);
            }
        }
        addClockCounter(counters);
        counters.putAll(getArchiveCounters());
        context.host().addCounters(counters);
        return new ShardStatus(
                Stream.concat(
                                replicas.getAll().stream().map(replica -> getStatus(replica, nowNanos)),
                                context.host().getMetadataReplicas().stream())
                        .toList(),
                counters);
    }

    ShardGauges getGauges() {
        long nowNanos = context.clockSampler().readClocks();
        return new ShardGauges(
                replicas.getAll().stream()
                        .map(replica -> getGauges(replica, nowNanos))
                        .toList(),
                getClockOffsetMillis(),
                getArchiveCounters());
    }

    /** Counters add up over a node's shards, so only the shard with the node's first partition reports those of the cluster. */
    private @Nullable Replica findFirstReplica() {
        List<Integer> partitions = context.layoutHolder()
                .getLayout()
                .getPartitions(context.config().nodeId(), 0, 1);
        return partitions.isEmpty() ? null : replicas.findReplica(partitions.getFirst());
    }

    /** A cut covers all partitions, so any of them knows the lag. */
    private Map<String, Long> getArchiveCounters() {
        Replica replica = findFirstReplica();
        ArchiveProgress archive = replica == null ? null : replica.getState().getArchive();
        if (archive == null || archive.getArchiveId() == 0) {
            return Map.of();
        }
        long timeMillis = context.clock().isKnown()
                ? context.clock().getTimeMillis()
                : context.host().getWallMillis();
        return Map.of(
                ArchiveReport.LAG_MILLIS,
                archive.computeLagMillis(timeMillis),
                ArchiveReport.MAX_LAG_MILLIS,
                archive.getMaxLagMillis());
    }

    private void addClockCounter(Map<String, Long> counters) {
        if (findFirstReplica() != null && context.clock().isKnown()) {
            counters.put("clock_offset_ms", getClockOffsetMillis());
            counters.put(ShardStatus.CLUSTER_TIME_MILLIS, context.clock().getTimeMillis());
        }
    }

    private long getClockOffsetMillis() {
        return context.clock().isKnown()
                ? context.host().getWallMillis() - context.clock().getTimeMillis()
                : 0;
    }

    private ShardStatus.Replica getStatus(Replica replica, long nowNanos) {
        RaftReplica raft = replica.getRaft();
        PartitionState state = replica.getState();
        // The progress of a move hides no other problem.
        boolean isServing =
                raft.getProblem().isEmpty() || raft.getProblem().startsWith(ShardStatus.MOVE_PROGRESS_PREFIX);
        String overload = raft.isOwner() ? replica.getWrites().getAdmission().findWriteOverload() : null;
        if (replica.getWrites().isWaitingForSchema()) {
            overload = "waiting for the metadata group to confirm the schema after accepted data loss";
        }
        String problem = raft.isOwner() && isServing ? state.findRestoreProblem() : null;
        if (problem == null && isServing) {
            problem = context.clockSampler().findProblem(state);
        }
        if (problem == null) {
            problem = replica.getReplicaState().getQuarantineReason();
        }
        if (problem == null && isServing) {
            problem = state.getRecordLosses().findUnloggedProblem();
        }
        String failure = replica.getReplicaState().getStorage().findFailure();
        if (problem == null && failure != null) {
            problem = isServing ? failure : raft.getProblem() + "; " + failure;
        }
        String backlog = raft.isOwner() ? replica.getDeltas().findBacklogProblem(nowNanos) : null;
        if (backlog != null && overload != null) {
            overload += "; " + backlog;
        } else if (problem == null && isServing) {
            problem = backlog;
        }
        return new ShardStatus.Replica(
                replica.getPartition(),
                raft.getRoleName(),
                raft.getEpoch(),
                raft.getOwnerNodeId(),
                state.getOffset(),
                computeStalenessMillis(raft.getFreshInstantNanos(), nowNanos),
                overload == null
                        ? Objects.requireNonNullElseGet(problem, raft::getProblem)
                        : "refuses writes: " + overload);
    }

    private ShardGauges.Replica getGauges(Replica replica, long nowNanos) {
        PartitionState state = replica.getState();
        ShardStatus.Replica status = getStatus(replica, nowNanos);
        return new ShardGauges.Replica(
                status,
                status.problem().startsWith("refuses writes")
                        || (replica.getRaft().isOwner()
                                && (context.clockSampler().findRefusalProblem(state) != null
                                        || state.hasUnavailableDecision(Math.max(
                                                state.getLogTime(),
                                                context.clock().getTimeMillis())))),
                computeStalenessMillis(replica.getReads().getSecondaryFreshInstantNanos(), nowNanos),
                state.getKeyCount(),
                state.listAggregateMemory(),
                state.getRetryValueBytes(),
                state.getOutboxBytes(),
                replica.getDeltas().getOutboxAgeNanos(nowNanos),
                state.getUncheckpointedBytes());
    }

    private static long computeStalenessMillis(long freshNanos, long nowNanos) {
        return freshNanos == Instants.NEVER ? -1 : TimeUnit.NANOSECONDS.toMillis(nowNanos - freshNanos);
    }
}
