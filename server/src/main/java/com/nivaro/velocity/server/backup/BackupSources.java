package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.BackupStep;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Chooses the replica that each partition is copied from. */
final class BackupSources {
    /** A source that fails once, as in a restart, is used again, because the target has its files. */
    private static final int FAILURES_PER_RANK = 2;

    private static final int ALL_PARTITIONS = -1;

    private final Map<Source, Integer> failureCountBySource = new HashMap<>();
    private Attempt attempt = Attempt.NONE;

    /** The map's version and the failure counts when {@code nodeIds} were chosen. */
    private record Attempt(long layoutVersion, List<Integer> nodeIds, Map<Source, Integer> failureCounts) {
        static final Attempt NONE = new Attempt(0, List.of(), Map.of());
    }

    /** Damage concerns one replica. Any other failure concerns its node, and has {@link #ALL_PARTITIONS}. */
    private record Source(int partition, int nodeId) {}

    synchronized void beginAttempt(long layoutVersion, List<Integer> nodeIds) {
        attempt = new Attempt(layoutVersion, nodeIds, Map.copyOf(failureCountBySource));
    }

    /**
     * Ends a failed attempt, and returns whether a move has taken one of its sources. The failures of that node are then
     * forgotten, so that it remains the source of its other partitions.
     */
    synchronized boolean forgetMovedSources(ClusterLayout layout) {
        Attempt failed = attempt;
        attempt = Attempt.NONE;
        List<Source> movedSources = IntStream.range(0, failed.nodeIds.size())
                .filter(partition -> layout.getVersion() > failed.layoutVersion
                        && !layout.hasReplica(partition, failed.nodeIds.get(partition)))
                .mapToObj(partition -> new Source(ALL_PARTITIONS, failed.nodeIds.get(partition)))
                .toList();
        movedSources.forEach(source -> failureCountBySource.put(source, failed.failureCounts.getOrDefault(source, 0)));
        return !movedSources.isEmpty();
    }

    /** Makes later choices avoid a replica. Thread-safe. */
    synchronized void recordDamage(int partition, int nodeId) {
        failureCountBySource.merge(new Source(partition, nodeId), FAILURES_PER_RANK, Integer::sum);
    }

    /** Returns whether a concurrent backup has caused {@code failure}, and not its source. */
    static boolean isConflict(Throwable failure) {
        return String.valueOf(failure.getMessage()).endsWith(BackupStep.CONFLICT_REASON);
    }

    /** Makes later choices avoid a node: at once if {@code failure} is a timeout. Thread-safe. */
    synchronized void recordFailure(int nodeId, Throwable failure) {
        if (isConflict(failure)) {
            return;
        }
        boolean isHung = failure instanceof SocketTimeoutException || failure instanceof TimeoutException;
        failureCountBySource.merge(new Source(ALL_PARTITIONS, nodeId), isHung ? FAILURES_PER_RANK : 1, Integer::sum);
    }

    /**
     * Returns the sum of the sources' answers to one step. A timeout is recorded for every node that has not answered, so
     * that a hung zone costs one attempt whatever its node count.
     */
    long waitForStep(Map<Integer, CompletableFuture<Long>> answerByNodeId, Duration timeout)
            throws ExecutionException, TimeoutException, InterruptedException {
        long deadlineNanos = MonotonicClock.nanoTime() + timeout.toNanos();
        long totalBytes = 0;
        for (Map.Entry<Integer, CompletableFuture<Long>> answer : answerByNodeId.entrySet()) {
            try {
                totalBytes += answer.getValue().get(deadlineNanos - MonotonicClock.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException failure) {
                recordFailure(answer.getKey(), failure);
                throw failure;
            } catch (TimeoutException failure) {
                List<Integer> lateNodeIds = answerByNodeId.keySet().stream()
                        .filter(nodeId -> nodeId.equals(answer.getKey())
                                || !Objects.requireNonNull(answerByNodeId.get(nodeId))
                                        .isDone())
                        .toList();
                lateNodeIds.forEach(nodeId -> recordFailure(nodeId, failure));
                throw new TimeoutException(
                        "nodes %s have not answered within %s s".formatted(lateNodeIds, timeout.toSeconds()));
            }
        }
        return totalBytes;
    }

    /**
     * Returns a node id for each partition, among those that have failed least. The previous source is best, because
     * replicas share no files. Otherwise it is a follower without a problem, on the node with the fewest partitions so far.
     */
    synchronized List<Integer> chooseNodes(List<ClusterStatus.Partition> partitions, List<Integer> previousNodeIds)
            throws IOException {
        List<Integer> nodeIds = new ArrayList<>();
        Map<Integer, Integer> partitionCountByNodeId = new HashMap<>();
        for (ClusterStatus.Partition partition : partitions) {
            int previousNodeId = partition.partition() < previousNodeIds.size()
                    ? previousNodeIds.get(partition.partition())
                    : NodeAddress.NO_NODE;
            int nodeId = partition.replicas().stream()
                    .filter(ClusterStatus.Replica::isCurrent)
                    .min(Comparator.<ClusterStatus.Replica>comparingInt(
                                    replica -> getRank(partition.partition(), replica.nodeId()))
                            .thenComparing(replica -> replica.nodeId() != previousNodeId)
                            .thenComparing(replica -> !replica.problem().isEmpty())
                            .thenComparing(replica -> replica.nodeId() == partition.ownerNodeId())
                            .thenComparing(replica -> partitionCountByNodeId.getOrDefault(replica.nodeId(), 0)))
                    .map(ClusterStatus.Replica::nodeId)
                    .orElseThrow(() -> new IOException("partition=%s has no current replica; see `velocity status`"
                            .formatted(partition.partition())));
            nodeIds.add(nodeId);
            partitionCountByNodeId.merge(nodeId, 1, Integer::sum);
        }
        return nodeIds;
    }

    private int getRank(int partition, int nodeId) {
        return (failureCountBySource.getOrDefault(new Source(partition, nodeId), 0)
                        + failureCountBySource.getOrDefault(new Source(ALL_PARTITIONS, nodeId), 0))
                / FAILURES_PER_RANK;
    }
}
