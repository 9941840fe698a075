package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client is in the zone of node 2, which answers every PING. So only the other nodes' reports move a request. */
class SuspectedNodeTest extends FakeClusterFixture {
    @BeforeEach
    void enableForwarding() {
        cluster.getNode(2).redirectsWrites = false;
    }

    @Test
    void resendsAWriteToTheOwnerOnceBothOtherNodesSuspectTheLocalOne() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 2);

        cluster.getNode(1).announceSuspects(2);
        cluster.getNode(3).announceSuspects(2);
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(7);

        assertThat(future.get().position().offset()).isEqualTo(7);
        client.readAsync(STREAM, "card", "4000", ReadOptions.DEFAULTS);
        cluster.takeRequest(FrameType.READ_AGGREGATES, 1);
    }

    @Test
    void ignoresTheReportsOfOneNodeThatIsCutOff() throws Exception {
        cluster.getNode(3).announceSuspects(1, 2);
        waitForAnnouncements();

        startAppend();

        cluster.takeRequest(FrameType.APPEND, 2);
    }

    @Test
    void ignoresTheReportsIfEveryNodeSuspectsTheOthers() throws Exception {
        cluster.getNode(2).announceSuspects(1, 3);
        cluster.getNode(1).announceSuspects(3);
        waitForAnnouncements();
        cluster.getNode(3).announceSuspects(1, 2);
        waitForAnnouncements();
        cluster.getNode(1).announceSuspects(2, 3);
        waitForAnnouncements();

        startAppend();

        cluster.takeRequest(FrameType.APPEND, 2);
    }

    @Test
    void leavesAResentWriteAtTheFollowerThatPassesItToTheNextOwner() throws Exception {
        for (int partition = 0; partition < FakeCluster.PARTITION_COUNT; partition++) {
            cluster.getNode(2).announceOwner(new PartitionOwner(partition, 2, 2));
        }
        waitForAnnouncements();
        CompletableFuture<AppendResult> future = startAppend();
        int partition = cluster.takeRequest(FrameType.APPEND, 2).partition();

        cluster.getNode(1).announceSuspects(2);
        cluster.getNode(3).announceSuspects(2);
        FakeRequest resent = cluster.takeRequest(FrameType.APPEND, 3);
        cluster.getNode(1).announceOwner(new PartitionOwner(partition, 1, 3));
        waitForAnnouncements();
        resent.answerAppend(7);

        assertThat(future.get().position().offset()).isEqualTo(7);
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    /** A status request reaches every shard, and its answer follows the announcements. */
    private void waitForAnnouncements() {
        Consumer<FakeRequest> handler = cluster.handler;
        answerStatusRequests(handler);
        client.getStatus();
        cluster.handler = handler;
    }
}
