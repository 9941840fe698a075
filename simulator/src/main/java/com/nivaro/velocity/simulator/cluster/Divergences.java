package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Makes replicas diverge, and fails the run if any do by themselves. */
public final class Divergences implements ShardObserver {
    private record ReplicaId(int nodeId, int partition) {}

    private final Map<ReplicaId, PartitionState> states = new HashMap<>();
    private final Set<Integer> injectedPartitions = new HashSet<>();

    /** Makes the replica's digest differ from all others, as a flipped bit in its memory would. */
    public void injectDivergence(int nodeId, int partition) {
        getStateForInjection(nodeId, partition).getDigest().mixValue(nodeId + 1L);
    }

    /** Makes the replica's digest differ as a wrong record would, from which it could have derived wrong deltas. */
    public void injectRecordDivergence(int nodeId, int partition) {
        getStateForInjection(nodeId, partition).getDigest().addRecords(new byte[] {1}, 1);
    }

    /** Makes the replica send an empty delta to every partition with its next entry, which no other replica has. */
    public void injectExtraDelta(int nodeId, int partition) {
        PartitionState state = getStateForInjection(nodeId, partition);
        state.getOutbox().announceTimeline(state.getOffset() + 1);
    }

    /** Adds the window inputs of the replica's checkpoint to its tables again, which changes no record and no input. */
    public void repeatWindowInputs(SimulatedNode node, int partition) {
        copyWindowInputs(node, partition, partition);
    }

    /** Like {@link #repeatWindowInputs}, with the checkpoint of {@code sourcePartition} on the same node. */
    public void copyWindowInputs(SimulatedNode node, int sourcePartition, int partition) {
        PartitionState state = getStateForInjection(node.getId(), partition);
        node.getDisk().getFiles(sourcePartition).store.replayWindowChunks(state::replayWindowChunk);
    }

    /** Makes the replica's next verification of its window pages fail, as a flipped bit in a total does. */
    public void injectPageDamage(int nodeId, int partition) {
        getStateForInjection(nodeId, partition).getDigest().setWindows(new StateDigest.WindowAccess() {
            @Override
            public byte[] encodeProbes() {
                return new byte[0];
            }

            @Override
            public boolean canHashProbes(byte[] batch) {
                return false;
            }

            @Override
            public long hashProbes(int probingNodeId, byte[] batch) {
                return 0;
            }

            @Override
            public Set<Integer> getCompletedNodeIds() {
                return Set.of();
            }

            @Override
            public boolean verifyNextPages() {
                return false;
            }
        });
    }

    private PartitionState getStateForInjection(int nodeId, int partition) {
        injectedPartitions.add(partition);
        return Objects.requireNonNull(states.get(new ReplicaId(nodeId, partition)));
    }

    @Override
    public void addDigestMismatch(int partition) {
        if (!injectedPartitions.contains(partition)) {
            throw new IllegalStateException("the replicas of partition=%s have diverged".formatted(partition));
        }
    }

    void registerState(int nodeId, int partition, PartitionState state) {
        states.put(new ReplicaId(nodeId, partition), state);
    }
}
