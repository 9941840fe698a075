package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.ArrayList;
import java.util.List;

/** The commands, planner and scheduler of a metadata leader that never fails, for the simulator's partitions. */
public final class PlacementDriver {
    private final Observations observations = new Observations(0);
    private MetadataState state;

    public PlacementDriver(ClusterLayout layout) {
        state = MetadataState.createInitial(layout, "");
    }

    public MetadataState getState() {
        return state;
    }

    /** The metadata group itself moves as soon as its targets are up. */
    public void addReport(int nodeId, List<ReplicaReport> partitionReports, DiskReport disk) {
        ClusterLayout layout = state.layout();
        List<ReplicaReport> reports = new ArrayList<>(partitionReports);
        if (layout.getTargetReplicas(METADATA_PARTITION).stream()
                .allMatch(node -> observations.isLive(node.id())
                        || layout.getReplicas(METADATA_PARTITION).contains(node))) {
            reports.add(new ReplicaReport(METADATA_PARTITION, layout.getTargetVersion(METADATA_PARTITION), 0));
        }
        observations.addReport(
                nodeId,
                new NodeReport(
                        1,
                        reports,
                        FeatureRange.CURRENT_BUILD,
                        FeatureLevels.FIRST,
                        disk,
                        MemoryReport.UNLIMITED,
                        state.version(),
                        null));
    }

    public void advanceMoves(long nowNanos) {
        observations.advanceTime(nowNanos);
        state = MoveScheduler.advanceMoves(state, observations);
    }

    public void submitCommand(MetadataCommand command) {
        state = MetadataCommands.evaluateCommand(state, command, observations, () -> {
            throw new AssertionError("the test has no schema");
        });
    }
}
