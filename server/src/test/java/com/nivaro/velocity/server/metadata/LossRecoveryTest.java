package com.nivaro.velocity.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.LossCounts;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the leader waits for before it builds on the state that accepted data loss has left. */
final class LossRecoveryTest {
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeAddress(id, "zone" + id, "host", id))
            .toList();
    private static final String TEXT =
            "streams: {events: {fields: {card: string}, primary_key: card, aggregates: {card: {count: {function: count, window: 5m}}}}}";

    private final MetadataState state = MetadataState.createInitial(new ClusterLayout(new UUID(1, 2), 2, NODES), TEXT);
    private final Observations observations = new Observations(0);
    private final LossRecovery recovery = new LossRecovery(1, observations);

    @Test
    void waitsForTheStateOfEveryNodeThatIsNotDead() {
        addReport(1, state.version());
        addReport(2, state.version() + 1);
        assertThat(recovery.listAwaitedNodes(state)).containsExactly(2, 3);
        assertThat(new LossRecovery(0, observations).listAwaitedNodes(state)).isEmpty();

        observations.advanceTime(TimeUnit.SECONDS.toNanos(10));
        addReport(2, state.version() + 1);
        assertThat(recovery.listAwaitedNodes(state)).containsExactly(2);
        assertThat(recovery.listAwaitedNodes(state.withVersion(state.version() + 1)))
                .isEmpty();
    }

    @Test
    void changesTheSchemaOnlyAfterEveryPartitionHasHadAnOwnerSinceTheLoss() {
        MetadataState recovered =
                recovery.recoverState(state, () -> new SchemaCommands(Schema.parse(TEXT, "schema"), false));
        assertThat(recovered.getLossCount()).isEqualTo(1);
        assertThat(recovered.layout().getVersion()).isEqualTo(LossCounts.getFirstNumber(1));
        assertThat(recovery.isStepDue(recovered)).isFalse();

        addReport(1, recovered.version(), createReplicaReport(0, 4), createReplicaReport(1, 0));
        addReport(2, state.version(), createReplicaReport(1, 4));
        assertThat(recovery.listAwaitedPartitions(recovered)).containsExactly(1);
        addReport(2, recovered.version(), createReplicaReport(1, 4));
        assertThat(recovery.listAwaitedPartitions(recovered)).isEmpty();
    }

    private void addReport(int nodeId, long stateVersion, ReplicaReport... replicas) {
        observations.addReport(
                nodeId,
                new NodeReport(
                        1,
                        List.of(replicas),
                        FeatureRange.CURRENT_BUILD,
                        FeatureLevels.FIRST,
                        DiskReport.UNLIMITED,
                        MemoryReport.UNLIMITED,
                        stateVersion,
                        null));
    }

    private static ReplicaReport createReplicaReport(int partition, long ownerEpoch) {
        return new ReplicaReport(partition, 0, 0, SchemaReadiness.NONE, ownerEpoch);
    }
}
