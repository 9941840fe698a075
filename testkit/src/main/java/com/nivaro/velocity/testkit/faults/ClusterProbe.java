package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.testkit.os.Directories;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The suite's operator client, which no cut affects. Not thread-safe. */
final class ClusterProbe implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(80);
    private static final Duration BASE_RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    /** Extends the recovery timeout, because a node may have to copy all of its data. */
    private static final long CLUSTER_BYTES_PER_RECOVERY_SECOND = 100L << 20;

    private static final Duration EVEN_OWNERSHIP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OWNERSHIP_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(3);
    private static final long MAX_STALENESS_MILLIS = 1000;
    private static final Set<String> VERIFIED_ROLES = Set.of("owner", "follower");

    private final NodeSupervisor supervisor;
    private final VelocityClient client;
    private ClusterStatus lastStatus;
    private long peakDiskBytes;

    ClusterProbe(NodeSupervisor supervisor) {
        this.supervisor = supervisor;
        client = supervisor.getCluster().connectClient(REQUEST_TIMEOUT);
        lastStatus = client.getStatus();
    }

    /** Waits until every replica is verified and current. Throws {@link IllegalStateException} on a timeout. */
    void waitUntilRecovered() {
        Duration timeout = getRecoveryTimeout();
        if (!waitForStatus(timeout, status -> findProblems(status).isEmpty())) {
            throw new IllegalStateException("the cluster has not recovered after %s s: %s"
                    .formatted(timeout.toSeconds(), String.join("; ", findProblems(lastStatus))));
        }
        measureDisk();
    }

    /** Waits until every replica outside {@code zone} is current. Throws {@link IllegalStateException} on a timeout. */
    void waitUntilServingWithoutZone(String zone) {
        Predicate<ClusterStatus.Partition> isServing =
                group -> client.getLayout().getReplicas(group.partition()).stream()
                        .allMatch(node -> node.zone().equals(zone) || group.canRelyOnReplica(node.id()));
        if (!waitForStatus(getRecoveryTimeout(), status -> streamGroups(status).allMatch(isServing))) {
            throw new IllegalStateException(
                    "the cluster does not serve without zone %s: %s".formatted(zone, lastStatus.problems()));
        }
    }

    /** Returns true once the last status asks to accept data loss, and false if the cluster recovers by itself. */
    boolean waitUntilOperatorIsNeeded() {
        if (!waitForRequestOrRecovery()
                || waitForStatus(OPERATOR_DELAY, status -> findProblems(status).isEmpty())) {
            return false;
        }
        return findWaitingNodeId(lastStatus).isPresent() || waitForRequestOrRecovery();
    }

    /** Accepts data loss on the first node for which the last status asked for it. All nodes run, so it gives up none. */
    void acceptDataLoss() {
        client.acceptDataLoss(findWaitingNodeId(lastStatus)
                .orElseThrow(() -> new IllegalStateException(
                        "the status has stopped asking for the operator: " + lastStatus.problems())));
    }

    /** Accepts data loss on one node at a time, for as long as the status asks for it. */
    void acceptDataLossUntilRecovered() {
        while (waitUntilOperatorIsNeeded()) {
            findWaitingNodeId(lastStatus).ifPresent(client::acceptDataLoss);
        }
        waitUntilRecovered();
    }

    void acceptRestore() {
        if (client.acceptRestore().isEmpty()) {
            throw new IllegalStateException("the cluster does not know that it was restored from a backup");
        }
    }

    ClusterStatus getStatus() {
        return client.getStatus();
    }

    /** Returns the text of each schema version, from the first on. That of a compacted one is empty. */
    List<String> getSchemaTexts() {
        return client.getMetadata().schemas().stream().map(SchemaSource::text).toList();
    }

    /** Returns the two other nodes of one partition of {@code nodeId}. */
    List<Integer> listPeerIds(int nodeId) {
        ClusterLayout layout = client.getLayout();
        return layout.getReplicas(layout.getPartitions(nodeId, 0, 1).getFirst()).stream()
                .map(NodeAddress::id)
                .filter(peerId -> peerId != nodeId)
                .toList();
    }

    /** Waits until every partition is with its preferred owner. Throws {@link IllegalStateException} on a timeout. */
    void waitUntilOwnershipIsEven() {
        waitUntilOwnershipIsEven(EVEN_OWNERSHIP_TIMEOUT);
    }

    /** As {@link #waitUntilOwnershipIsEven()}, within what {@code elapsed} has left of the recovery timeout. */
    void waitUntilOwnershipIsRestored(Duration elapsed) {
        waitUntilOwnershipIsEven(getRecoveryTimeout().minus(elapsed));
    }

    private void waitUntilOwnershipIsEven(Duration timeout) {
        Predicate<ClusterStatus.Partition> isEven =
                partition -> partition.ownerNodeId() == getPreferredOwnerId(partition.partition());
        if (!waitForStatus(timeout, status -> status.partitions().stream().allMatch(isEven))) {
            throw new IllegalStateException("after %s s these partitions are not with their preferred owners: %s"
                    .formatted(
                            timeout.toSeconds(),
                            lastStatus.partitions().stream()
                                    .filter(isEven.negate())
                                    .toList()));
        }
    }

    /** Gives ownership time to return to {@code nodeId}, unless no partition prefers that node. */
    void waitForOwnership(int nodeId) {
        waitForStatus(
                OWNERSHIP_TIMEOUT,
                _ -> !getOwnedPartitions(nodeId).isEmpty()
                        || getPreferredPartitions(nodeId).isEmpty());
    }

    /** Returns the partitions that {@code nodeId} owned when the last wait ended. */
    List<Integer> getOwnedPartitions(int nodeId) {
        return lastStatus.partitions().stream()
                .filter(partition -> partition.ownerNodeId() == nodeId)
                .map(ClusterStatus.Partition::partition)
                .toList();
    }

    /** Asks every replica for a checkpoint. The future never fails: a checkpoint continues after its request's timeout. */
    CompletableFuture<Boolean> requestCheckpoint() {
        return client.checkpointAsync().handle((_, failure) -> failure == null);
    }

    /** Waits for a checkpoint of every replica, or for the timeout of the request. */
    void writeCheckpoint() {
        requestCheckpoint().join();
    }

    List<Integer> getPreferredPartitions(int nodeId) {
        return IntStream.range(0, client.getLayout().getPartitionCount())
                .filter(partition -> getPreferredOwnerId(partition) == nodeId)
                .boxed()
                .toList();
    }

    /** Returns the largest size of the data directories that was seen before or after a recovery. */
    long getPeakDiskBytes() {
        return peakDiskBytes;
    }

    @Override
    public void close() {
        client.close();
    }

    Duration getRecoveryTimeout() {
        return BASE_RECOVERY_TIMEOUT.plusSeconds(measureDisk() / CLUSTER_BYTES_PER_RECOVERY_SECOND);
    }

    /** Returns whether the last status asks to accept data loss. */
    private boolean waitForRequestOrRecovery() {
        if (!waitForStatus(
                getRecoveryTimeout(),
                status -> findProblems(status).isEmpty()
                        || findWaitingNodeId(status).isPresent())) {
            throw new IllegalStateException("the status does not ask for the operator: " + lastStatus.problems());
        }
        return findWaitingNodeId(lastStatus).isPresent();
    }

    private boolean waitForStatus(Duration timeout, Predicate<ClusterStatus> condition) {
        return supervisor.superviseUntil(timeout, () -> {
            supervisor.superviseFor(STATUS_INTERVAL);
            lastStatus = client.getStatus();
            deleteSavedReplicas();
            return condition.test(lastStatus);
        });
    }

    /** A replica that lags or has uncommitted entries is saved too. The audit shows whether a write was lost. */
    private void deleteSavedReplicas() {
        lastStatus.nodes().stream()
                .filter(node -> node.counters().getOrDefault(NodeConditions.GIVEN_UP_REPLICA_COUNT, 0L) > 0)
                .map(node -> supervisor.getCluster().getNode(node.id()).dataDirectory())
                .forEach(dataDirectory -> Directories.deleteTree(Path.of(dataDirectory, "given-up")));
    }

    private static Stream<ClusterStatus.Partition> streamGroups(ClusterStatus status) {
        return Stream.concat(status.partitions().stream(), Stream.of(status.metadataGroup()));
    }

    private static OptionalInt findWaitingNodeId(ClusterStatus status) {
        return streamGroups(status)
                .flatMap(group -> group.replicas().stream())
                .filter(replica -> replica.problem().contains("acknowledged writes may be lost"))
                .mapToInt(ClusterStatus.Replica::nodeId)
                .findFirst();
    }

    private static List<String> findProblems(ClusterStatus status) {
        List<String> problems = new ArrayList<>(status.problems());
        for (ClusterStatus.Partition partition : status.partitions()) {
            for (ClusterStatus.Replica replica : partition.replicas()) {
                if (!VERIFIED_ROLES.contains(replica.role())
                        || replica.stalenessMillis() < 0
                        || replica.stalenessMillis() > MAX_STALENESS_MILLIS) {
                    problems.add("partition %s has %s".formatted(partition.partition(), replica));
                }
            }
        }
        return problems;
    }

    private int getPreferredOwnerId(int partition) {
        return client.getLayout().getPreferredOwner(partition).id();
    }

    private long measureDisk() {
        long diskBytes = supervisor.getCluster().getNodes().stream()
                .mapToLong(node -> Directories.getTreeBytes(Path.of(node.dataDirectory())))
                .sum();
        peakDiskBytes = Math.max(peakDiskBytes, diskBytes);
        return diskBytes;
    }
}
