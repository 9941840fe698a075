package com.nivaro.velocity.server.network.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 has two shards, of which shard 0 sends to the odd node ids. */
class PeerBatcherTest {
    private static final int NODE_ID_LIMIT = 100;

    private final List<List<ByteWriter>> linkBuffers = List.of(createBuffers(), createBuffers());
    private final List<PeerBatcher> batchers = List.of(createBatcher(0), createBatcher(1));

    @Test
    void appendsTheFramesOfAnotherShardToTheLinkOfTheSendingShard() {
        getBuffer(0, 5).writeByte(10);
        getBuffer(1, 5).writeByte(11).writeByte(12);
        assertThat(batchers.get(1).holdFrames(5, getBuffer(1, 5), 0)).isFalse();
        assertThat(batchers.get(1).finishIteration(batchers::get, 0)).isEqualTo(Long.MAX_VALUE);

        assertThat(getBuffer(1, 5).isEmpty()).isTrue();
        assertThat(getBuffer(0, 5).toByteArray()).containsExactly(10, 11, 12);
    }

    @Test
    void sendsAtOnceWhenIdleAndThenWaitsInProportionToItsWrites() {
        assertThat(countSentLinks(3, 0)).isEqualTo(3);
        assertThat(batchers.get(0).finishIteration(batchers::get, 0)).isEqualTo(Long.MAX_VALUE);

        assertThat(countSentLinks(3, 1_000_000)).isZero();
        assertThat(batchers.get(0).finishIteration(batchers::get, 1_000_000)).isEqualTo(1_200_000);
        assertThat(countSentLinks(3, 1_200_000)).isEqualTo(3);
    }

    @Test
    void holdsFramesForAtMostFiveMillisecondsInALargeCluster() {
        assertThat(countSentLinks(40, 0)).isEqualTo(40);
        batchers.get(0).finishIteration(batchers::get, 0);

        assertThat(countSentLinks(40, 1)).isZero();
        assertThat(batchers.get(0).finishIteration(batchers::get, 1)).isEqualTo(5_000_000);
    }

    /** Offers a frame for each of {@code linkCount} links of shard 0. */
    private long countSentLinks(int linkCount, long nowNanos) {
        return IntStream.range(0, linkCount)
                .map(index -> 3 + 2 * index)
                .filter(nodeId ->
                        !batchers.get(0).holdFrames(nodeId, getBuffer(0, nodeId).writeByte(1), nowNanos))
                .count();
    }

    private ByteWriter getBuffer(int shardIndex, int nodeId) {
        return linkBuffers.get(shardIndex).get(nodeId);
    }

    private PeerBatcher createBatcher(int shardIndex) {
        return new PeerBatcher(1, shardIndex, 2, Runnable::run, nodeId -> getBuffer(shardIndex, nodeId));
    }

    private static List<ByteWriter> createBuffers() {
        return IntStream.range(0, NODE_ID_LIMIT).mapToObj(_ -> new ByteWriter()).toList();
    }
}
