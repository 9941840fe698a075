package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LifecycleTest extends FakeClusterFixture {
    @Test
    void refusesRequestsBeyondMaxInFlightUntilOneFinishes() throws Exception {
        replaceClient(cluster.createBuilder().maxInFlight(1));
        CompletableFuture<AppendResult> first = startAppend();
        assertFailure(startAppend(), ErrorCode.OVERLOADED, "maxInFlight=1");
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        first.get();
        startAppend();
        cluster.takeRequest(FrameType.APPEND, 1);
    }

    @Test
    void matchesAnswersToRequestsOfConcurrentCallers() {
        cluster.handler = request -> request.answerAppend(
                Long.parseLong(PackedText.read(new ByteReader(request.body(), 2, request.body().length - 2))));
        List<CompletableFuture<AppendResult>> futures = IntStream.range(0, 20_000)
                .parallel()
                .mapToObj(index -> client.appendAsync(
                        STREAM,
                        Event.withId(Integer.toString(index))
                                .with("card", "c" + index)
                                .with("amount", 1)))
                .toList();
        for (int index = 0; index < futures.size(); index++) {
            assertThat(futures.get(index).join().position().offset()).isEqualTo(index);
        }
    }

    @Test
    void completesOnTheFactorysThreadAndRefusesToBlockThere() throws Exception {
        replaceClient(cluster.createBuilder().threadFactory(task -> new Thread(task, "supplied")));
        CompletableFuture<String> callback = startAppend().thenApply(result -> {
            assertThatThrownBy(() -> client.getStatus()).isInstanceOf(IllegalStateException.class);
            return Thread.currentThread().getName();
        });
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        assertThat(callback.get()).isEqualTo("supplied");
    }

    @Test
    void keepsASharedThreadUntilItsLastClientIsClosed() throws Exception {
        CompletableFuture<Thread> ioThread = new CompletableFuture<>();
        VelocityClient first = cluster.createBuilder()
                .threadFactory(task -> {
                    ioThread.complete(new Thread(task));
                    return ioThread.join();
                })
                .connect();
        replaceClient(cluster.createBuilder().shareIoThread(first));
        first.close();
        CompletableFuture<Thread> callback = startAppend().thenApply(result -> Thread.currentThread());
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        assertThat(callback.get()).isSameAs(ioThread.get());
        client.close();
        ioThread.get().join();
        assertThatThrownBy(() -> cluster.createBuilder().shareIoThread(first).build())
                .hasMessageContaining("every client of the shared I/O thread is closed");
    }

    @Test
    void failsCallsAfterClose() {
        client.close();
        assertFailure(startAppend(), ErrorCode.CLIENT_CLOSED, "closed");
        assertThat(FakeCluster.getFailure(startAppend()).isRetryable()).isFalse();
    }

    @Test
    void namesTheServerWhenNoneAnswers() throws Exception {
        client.close();
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            client = VelocityClient.builder()
                    .servers("127.0.0.1:" + silent.getLocalPort())
                    .build();
            assertFailure(startShortAppend(), ErrorCode.NO_QUORUM, "127.0.0.1:" + silent.getLocalPort());
        }
    }

    @Test
    void sendsCallsMadeBeforeTheFirstWelcome() {
        client.close();
        cluster.handler = request -> request.answerAppend(2);
        client = cluster.createBuilder().build();
        assertThat(startAppend().join().position().offset()).isEqualTo(2);
    }

    @Test
    void followsRestartWithAnotherShardCount() throws Exception {
        CompletableFuture<AppendResult> future =
                client.appendAsync(STREAM, FakeCluster.createEvent().with("card", findCard(5)));
        assertThat(cluster.takeRequest(FrameType.APPEND, 1).shardIndex()).isEqualTo(1);
        cluster.getNode(1).shardCount = 1;
        cluster.getNode(1).closeSockets();
        FakeRequest retry = cluster.takeRequest(FrameType.APPEND, 1);
        assertThat(retry.shardIndex()).isZero();
        retry.answerAppend(3);
        assertThat(future.get().position().offset()).isEqualTo(3);
    }

    @Test
    void triesMostlyTheFirstShardOfAFailedNodeAndThenReconnectsAllShards() throws Exception {
        cluster.handler = FakeRequest::answerAggregates;
        ReadOptions pinned = ReadOptions.DEFAULTS.withPinnedNode(2).withTimeout(Duration.ofSeconds(10));
        FakeNode node = cluster.getNode(2);
        client.read(STREAM, "card", findCard(0), pinned);
        client.read(STREAM, "card", findCard(5), pinned);
        node.refusesHellos = true;
        node.closeSockets();
        int[] attemptCountByShard = new int[node.shardCount];
        while (attemptCountByShard[0] < 20) {
            attemptCountByShard[node.refusedShardIndexes.take()]++;
        }
        assertThat(attemptCountByShard[1]).isLessThan(12);

        node.refusesHellos = false;
        assertThat(client.read(STREAM, "card", findCard(5), pinned).nodeId()).isEqualTo(2);
    }

    @Test
    void sendsNothingToNodeWithAnotherSchema() {
        client.close();
        cluster.getNode(1).schema = new SchemaDescriptor(1, List.of());
        cluster.getNode(3).redirectsWrites = true;
        client = cluster.createBuilder().connect();
        assertFailure(startShortAppend(), ErrorCode.NO_QUORUM);
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @Test
    void neverRetriesARequestThatWasEncodedWithALostSchemaVersion() throws Exception {
        CompletableFuture<AppendResult> future = client.appendAsync(FakeCluster.STREAM, FakeCluster.createEvent());
        cluster.takeRequest(FrameType.APPEND, 1);
        cluster.getNode(1).schema = new SchemaDescriptor(1, List.of(), 1);
        cluster.getNode(1).closeSockets();
        assertFailure(future, ErrorCode.OUTCOME_UNKNOWN);
        assertFailure(startShortAppend(), ErrorCode.UNKNOWN_STREAM);
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @Test
    void mergesShardsAndPrefersOwnerOfHighestEpoch() {
        cluster.getNode(3).close();
        cluster.handler = request -> request.answer(new ShardStatus(
                List.of(new ShardStatus.Replica(
                        request.shardIndex(),
                        "owner",
                        request.nodeId(),
                        request.nodeId(),
                        9,
                        0,
                        request.nodeId() == 1 ? "slow disk" : "")),
                Map.of("appends", 10L))::write);
        ClusterStatus status = client.getStatus();
        assertThat(status.nodes())
                .extracting(ClusterStatus.Node::counters)
                .containsExactly(Map.of("appends", 20L), Map.of("appends", 20L), Map.of());
        assertThat(status.partitions())
                .extracting(ClusterStatus.Partition::ownerNodeId)
                .containsExactly(2, 2, 0, 0, 0, 0);
        assertThat(status.problems())
                .hasSize(3)
                .contains("node 1, partitions [0, 1]: slow disk", "partitions [2, 3, 4, 5] have no reachable owner");
        assertThat(status.problems().get(1)).startsWith("node 3 is unreachable");
    }

    @Test
    void reportsANodeAsReachableAfterOneLostConnection() {
        AtomicBoolean isFirstRequest = new AtomicBoolean(true);
        cluster.handler = request -> {
            if (request.nodeId() == 1 && isFirstRequest.getAndSet(false)) {
                cluster.getNode(1).closeSockets();
            } else {
                request.answer(new ShardStatus(List.of(), Map.of())::write);
            }
        };
        assertThat(client.getStatus().nodes()).allMatch(ClusterStatus.Node::reachable);
    }

    @Test
    void sendsOperatorRequestsToEachReplica() {
        List<FakeRequest> requests = new CopyOnWriteArrayList<>();
        answerStatusRequests(request -> {
            requests.add(request);
            request.answer(writer -> {});
        });
        client.checkpoint();
        assertThat(requests)
                .hasSize(3 * FakeCluster.PARTITION_COUNT)
                .allMatch(request -> request.type() == FrameType.CHECKPOINT);
        requests.clear();
        client.acceptDataLoss(3);
        assertThat(requests)
                .hasSize(FakeCluster.PARTITION_COUNT + 1)
                .anyMatch(request -> request.partition() == ClusterLayout.METADATA_PARTITION)
                .allMatch(request -> request.type() == FrameType.ACCEPT_DATA_LOSS && request.nodeId() == 3);
        assertFailure(client.acceptDataLossAsync(4), ErrorCode.INVALID_INPUT, "id=4");
        requests.clear();
        client.confirmDisks(2);
        assertThat(requests)
                .hasSize(FakeCluster.PARTITION_COUNT + 1)
                .allMatch(request -> request.type() == FrameType.CONFIRM_DISKS && request.nodeId() == 2);
        assertFailure(client.confirmDisksAsync(4), ErrorCode.INVALID_INPUT, "id=4");
    }
}
