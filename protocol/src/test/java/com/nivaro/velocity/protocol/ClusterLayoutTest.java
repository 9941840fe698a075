package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    static List<NodeAddress> createNodes(int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeAddress(index + 1, "zone" + index % 3, "localhost", 7400 + index))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"3, 18, 6", "6, 36, 3", "12, 48, 2"})
    void givesEveryShardEqualSharesAndEveryPartitionThreeZones(int nodeCount, int partitionCount, int shardCount) {
        ClusterLayout layout = new ClusterLayout(CLUSTER_ID, partitionCount, createNodes(nodeCount));
        for (NodeAddress node : layout.getNodes()) {
            for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
                List<Integer> partitions = layout.getPartitions(node.id(), shardIndex, shardCount);
                assertThat(partitions).hasSize(3 * partitionCount / nodeCount / shardCount);
                assertThat(partitions)
                        .filteredOn(
                                partition -> layout.getPreferredOwner(partition).equals(node))
                        .hasSize(partitions.size() / 3);
                assertThat(layout.getReplicas(partitions.get(0)))
                        .extracting(NodeAddress::zone)
                        .containsExactly("zone0", "zone1", "zone2");
            }
        }
    }

    @Test
    void balancesReplicasAndOwnersWithinOneForEveryNodeCount() {
        for (int partitionCount : new int[] {6, 20, 48, 192}) {
            for (int nodeCount = 3; nodeCount <= 60; nodeCount += 3) {
                ClusterLayout layout = new ClusterLayout(CLUSTER_ID, partitionCount, createNodes(nodeCount));
                for (NodeAddress node : layout.getNodes()) {
                    List<Integer> partitions = layout.getPartitions(node.id(), 0, 1);
                    assertThat(partitions)
                            .hasSizeBetween(
                                    3 * partitionCount / nodeCount, (3 * partitionCount + nodeCount - 1) / nodeCount)
                            .filteredOn(partition ->
                                    layout.getPreferredOwner(partition).equals(node))
                            .hasSizeBetween(partitionCount / nodeCount, (partitionCount + nodeCount - 1) / nodeCount);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"36, 4, 1", "48, 3, 1", "24, 2, 3", "3, 6, 8"})
    void spreadsReplicasEvenlyOverShardsThatDoNotDivideTheRuns(int nodeCount, int shardCount, int replicasPerShard) {
        ClusterLayout layout = new ClusterLayout(CLUSTER_ID, 48, createNodes(nodeCount));
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            assertThat(layout.getPartitions(nodeCount, shardIndex, shardCount)).hasSize(replicasPerShard);
        }
    }

    @Test
    void spreadsSequentialCardNumbersEvenly() {
        ClusterLayout layout = new ClusterLayout(CLUSTER_ID, 18, createNodes(3));
        int[] counts = new int[18];
        for (long card = 0; card < 90_000; card++) {
            counts[layout.findPartition(Long.toString(4_000_000_000_000_000L + card))]++;
        }
        assertThat(Arrays.stream(counts)).allMatch(count -> count > 4_700 && count < 5_300);
    }

    @Test
    void keepsBothEndsOfAMoveOnTheirShardsUntilItIsComplete() {
        ClusterLayout moving = new ClusterLayout(CLUSTER_ID, 18, createNodes(3))
                .withNode(createNodes(4).get(3), NodeState.ACTIVE)
                .withTargetReplica(15, 4, 1);
        ByteWriter writer = new ByteWriter();
        moving.write(writer);
        ClusterLayout decoded = ClusterLayout.read(new ByteReader(writer.toByteArray()));
        assertThat(decoded.getVersion()).isEqualTo(3).isEqualTo(decoded.getTargetVersion(15));
        assertThat(decoded.getPartitions(1, 5, 6)).containsExactly(15, 16, 17);
        assertThat(decoded.getPartitions(4, 1, 6)).containsExactly(15);
        assertThat(decoded.getPreferredOwner(15).id()).isEqualTo(4);
        assertThatThrownBy(() -> decoded.withoutNode(4)).hasMessageContaining("id=4");

        ClusterLayout complete = decoded.withCompletedMove(15);
        assertThat(complete.isMoving(15)).isFalse();
        assertThat(complete.getPartitions(1, 5, 6)).containsExactly(16, 17);
        assertThat(complete.getReplicas(15)).extracting(NodeAddress::id).containsExactly(4, 2, 3);
        ClusterLayout cancelled = decoded.withTargetReplica(15, 1, 0);
        assertThat(cancelled.getTargetReplicas(15)).isEqualTo(cancelled.getReplicas(15));
        assertThat(cancelled.isMoving(15)).isTrue();
        assertThat(cancelled.hasReplica(15, 4)).isTrue();
        assertThat(cancelled.withCompletedMove(15).hasReplica(15, 4)).isFalse();
    }

    @Test
    void spreadsPartitionsOverZonesWithDifferentNodeCounts() {
        ClusterLayout layout = new ClusterLayout(CLUSTER_ID, 18, createNodes(4));
        assertThat(layout.getNodes())
                .extracting(node -> layout.getPartitions(node.id(), 0, 1).size())
                .containsExactly(9, 18, 18, 9);
    }

    @Test
    void rejectsMissingZoneRepeatedIdsAndInvalidPartitionCount() {
        assertThatThrownBy(() -> new ClusterLayout(CLUSTER_ID, 18, createNodes(2)))
                .hasMessageContaining("3 zones");
        assertThatThrownBy(() -> new ClusterLayout(CLUSTER_ID, 0, createNodes(3)))
                .hasMessageContaining("partition_count=0");
        List<NodeAddress> nodes = new ArrayList<>(createNodes(3));
        nodes.add(nodes.get(0));
        assertThatThrownBy(() -> new ClusterLayout(CLUSTER_ID, 18, nodes)).hasMessageContaining("unique");
    }
}
