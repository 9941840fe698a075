package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.storage.checkpoint.StoreReconciliation;
import java.util.Collection;

/** The other real stores of {@code partition}, as the node with {@code ownNodeId} reaches them. */
record ReconciliationPeers(SimulatedCluster cluster, int ownNodeId, int partition)
        implements StoreReconciliation.Peers {
    @Override
    public Collection<Integer> listNodeIds() {
        return cluster.listHolders(partition).stream()
                .map(SimulatedNode::getId)
                .filter(nodeId -> nodeId != ownNodeId)
                .toList();
    }

    @Override
    public boolean isAvailable(int nodeId) {
        return cluster.getNetwork().isConnected(ownNodeId, nodeId)
                && getStore(nodeId).isOpen()
                && !getFiles(nodeId).hasDamagedCheckpoint;
    }

    @Override
    public StoreReconciliation.Connection openConnection(int nodeId) {
        return getStore(nodeId).openConnection();
    }

    /** Simulated time stands still during an attempt, so only the next one can find the requested checkpoint. */
    @Override
    public boolean waitForCheckpoint(int waitCount) {
        return false;
    }

    private PartitionFiles getFiles(int nodeId) {
        return cluster.getNode(nodeId).getDisk().getFiles(partition);
    }

    private RealCheckpointStore getStore(int nodeId) {
        return (RealCheckpointStore) getFiles(nodeId).store;
    }
}
