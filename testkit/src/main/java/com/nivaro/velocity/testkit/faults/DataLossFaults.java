package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.load.AggregateCopies;
import com.nivaro.velocity.testkit.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Disk faults that destroy committed entries. {@link DataLossRun} ends them. */
final class DataLossFaults {
    static final Duration TRAFFIC_TIME = Duration.ofSeconds(4);

    /** Above the ids and the filters that {@link SchemaSequence} uses. */
    private static final int FIRST_COPY_ID = 1_000_000;

    private DataLossFaults() {}

    static String createSchemaWithNewAggregates(FaultTarget target) {
        return addAggregates(target.probe().getSchemaTexts().getLast());
    }

    /** The text's length gives the new aggregates a name and a filter that no other aggregate of it has. */
    static String addAggregates(String schemaText) {
        int copyId = FIRST_COPY_ID + schemaText.length();
        return AggregateCopies.addCopies(schemaText, Map.of(copyId, copyId));
    }

    /** Leaves some partitions only the target's disk, which has every event, but predates a backfill. */
    static Injection loseBackfill(FaultTarget target) throws IOException {
        List<Integer> peerIds = target.probe().listPeerIds(target.getNodeId());
        String schemaText = createSchemaWithNewAggregates(target);
        target.supervisor().stopNode(target.getNodeId());
        try (SchemaChange change = SchemaChange.startApply(target, schemaText, /* backfills= */ true)) {
            change.finishOperation();
        }
        wipeNodes(target, peerIds);
        return Injection.createHit("nodes %s empty after a backfill".formatted(peerIds));
    }

    static Injection restoreOldBesideEmptyDisk(FaultTarget target) throws IOException {
        List<Integer> peerIds = target.probe().listPeerIds(target.getNodeId());
        int emptyId = peerIds.getFirst();
        int laggingId = peerIds.getLast();
        Path snapshotDirectory = DiskFaults.createSnapshot(target);
        target.probe().waitUntilRecovered();
        target.supervisor().killNode(laggingId);
        target.supervisor().superviseFor(TRAFFIC_TIME);
        target.supervisor().killNode(target.getNodeId());
        target.supervisor().killNode(emptyId);
        Directories.deleteTree(target.getDataDirectory());
        Files.move(snapshotDirectory, target.getDataDirectory());
        target.getCluster().deleteMarker(target.getNodeId());
        target.getCluster().wipeData(emptyId);
        target.supervisor().startAllNodes();
        return Injection.createHit("node %s empty, node %s lagging".formatted(emptyId, laggingId));
    }

    static Injection wipeReplicaSet(FaultTarget target) {
        if (target.getCluster().getNodes().size() == ClusterLayout.ZONE_COUNT) {
            return Injection.createMiss("without a fourth node, the cluster map would be lost too");
        }
        List<Integer> peerIds = target.probe().listPeerIds(target.getNodeId());
        List<Integer> nodeIds = List.of(target.getNodeId(), peerIds.getFirst(), peerIds.getLast());
        target.supervisor().superviseFor(TRAFFIC_TIME);
        wipeNodes(target, nodeIds);
        return Injection.createHit("nodes %s empty".formatted(nodeIds));
    }

    private static void wipeNodes(FaultTarget target, List<Integer> nodeIds) {
        nodeIds.forEach(target.supervisor()::killNode);
        nodeIds.forEach(target.getCluster()::wipeData);
        nodeIds.forEach(target.getCluster()::deleteMarker);
        target.supervisor().startAllNodes();
    }
}
