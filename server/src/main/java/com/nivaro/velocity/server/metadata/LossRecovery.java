package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.LossCounts;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.ServiceHistory;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The leader's work around accepted data loss. It repairs metadata that the group has lost from what the nodes still have,
 * and records what a partition would forget with its disks. See {@code journal/design/metadata-loss.md}.
 *
 * @param timeline that of the leader's epoch
 */
record LossRecovery(long timeline, Observations observations) {
    boolean isStepDue(MetadataState state) {
        return !computeHistory(state).equals(state.serviceHistory())
                || observations.streamLiveReports().anyMatch(report -> report.newerSchema() != null);
    }

    /** Returns the nodes that may have a newer state than the one that a loss has left. No commit may precede theirs. */
    List<Integer> listAwaitedNodes(MetadataState state) {
        return !hasLostEntries(state)
                ? List.of()
                : state.layout().getNodes().stream()
                        .map(NodeAddress::id)
                        .filter(nodeId -> mayHaveNewerState(nodeId, state))
                        .toList();
    }

    /** Returns the partitions that may have a lost revision of the schema, whose ids a new one must not use again. */
    List<Integer> listAwaitedPartitions(MetadataState state) {
        if (state.getLossCount() == 0) {
            return List.of();
        }
        Set<Integer> ownedPartitions = listOwnedPartitions(state.getLossCount());
        return IntStream.range(0, state.layout().getPartitionCount())
                .filter(partition -> !ownedPartitions.contains(partition))
                .boxed()
                .toList();
    }

    /** Returns the state on which the next change must build. {@link #listAwaitedNodes} must be empty. */
    MetadataState recoverState(MetadataState state, Supplier<SchemaCommands> schemas) {
        MetadataState next = state.withServiceHistory(computeHistory(state));
        for (NodeReport report : observations.streamLiveReports().toList()) {
            SchemaSource newerSchema = report.newerSchema();
            next = newerSchema == null ? next : schemas.get().recoverRevision(next, newerSchema);
        }
        if (!hasLostEntries(state)) {
            return next;
        }
        // A revision from a partition or from a backup can have a higher count than the state.
        long highestNumber =
                Math.max(state.version(), schemas.get().resolveLatest(next).getRevision());
        long firstNumber = LossCounts.getFirstNumber(LossCounts.getLossCount(highestNumber) + 1);
        // A connector takes its registration as proof that no schema version has been lost since.
        return next.withVersion(firstNumber)
                .withRegistrations(List.of())
                .withPlacement(state.layout().withVersion(firstNumber), state.plan());
    }

    private boolean hasLostEntries(MetadataState state) {
        return timeline != state.serviceHistory().metadataTimeline();
    }

    private boolean mayHaveNewerState(int nodeId, MetadataState state) {
        NodeReport report = observations.findLiveReport(nodeId);
        return report == null ? !observations.isDead(nodeId) : report.stateVersion() > state.version();
    }

    private ServiceHistory computeHistory(MetadataState state) {
        ServiceHistory history = state.serviceHistory();
        long reportedTimeline =
                streamOwners(0).mapToLong(ReplicaReport::ownerEpoch).max().orElse(0) / Timelines.EPOCHS_PER_TIMELINE;
        List<Integer> unservedPartitions = new ArrayList<>(history.unservedPartitions());
        if (!unservedPartitions.isEmpty()) {
            unservedPartitions.removeAll(listOwnedPartitions(0));
        }
        return new ServiceHistory(
                timeline,
                Math.max(history.highestTimeline(), Math.max(timeline, reportedTimeline)),
                List.copyOf(unservedPartitions),
                history.restoreOrigin());
    }

    private Set<Integer> listOwnedPartitions(long minLossCount) {
        return streamOwners(minLossCount).map(ReplicaReport::partition).collect(Collectors.toSet());
    }

    /** A report that has {@code minLossCount} was written after that loss. */
    private Stream<ReplicaReport> streamOwners(long minLossCount) {
        return observations
                .streamLiveReports()
                .filter(report -> LossCounts.getLossCount(report.stateVersion()) >= minLossCount)
                .flatMap(report -> report.replicas().stream())
                .filter(replica -> replica.ownerEpoch() > 0);
    }
}
