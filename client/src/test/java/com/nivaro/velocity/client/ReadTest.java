package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest extends FakeClusterFixture {
    private static final ReadOptions BOUNDED_STALE = ReadOptions.DEFAULTS.withMaxStalenessMillis(50);

    private CompletableFuture<ReadResult> startRead(ReadOptions options) {
        return client.readAsync(STREAM, "card", "4000", options);
    }

    @Test
    void asksLocalZoneThenOwnerThenThirdReplica() throws Exception {
        Map<Integer, FakeRequest> attempts = new ConcurrentHashMap<>();
        cluster.handler = request -> {
            attempts.put(request.nodeId(), request);
            if (attempts.size() == 3) {
                attempts.get(3).answerAggregates();
            }
        };
        ReadResult result = startRead(BOUNDED_STALE).get();
        assertThat(result.nodeId()).isEqualTo(3);
        assertThat(result.stale()).isTrue();
        assertThat(result.stalenessMillis()).isEqualTo(3);
        assertThat(attempts.get(2).timeoutMillis())
                .isGreaterThan(attempts.get(1).timeoutMillis());
        assertThat(attempts.get(1).timeoutMillis())
                .isGreaterThan(attempts.get(3).timeoutMillis());
    }

    @Test
    void avoidsLaggingReplicaButUsesItWhenOthersAreSilent() {
        AtomicInteger localAttemptCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.nodeId() == 2) {
                localAttemptCount.incrementAndGet();
            } else {
                request.answerAggregates();
            }
        };
        startRead(BOUNDED_STALE).join();
        Stream.generate(() -> startRead(BOUNDED_STALE)).limit(1_000).toList().forEach(CompletableFuture::join);
        assertThat(localAttemptCount.get()).isLessThan(500);

        cluster.handler = request -> {
            if (request.nodeId() == 2) {
                request.answerAggregates();
            }
        };
        assertThat(startRead(BOUNDED_STALE).join().nodeId()).isEqualTo(2);
    }

    @Test
    void onlyProbesAReconnectedReplicaUntilItAnswersFirst() {
        ReadOptions pinned = ReadOptions.DEFAULTS.withPinnedNode(2);
        cluster.handler = FakeRequest::answerAggregates;
        startRead(pinned).join();
        cluster.getNode(2).closeSockets();
        startRead(pinned).join();

        AtomicInteger localAttemptCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.nodeId() == 2) {
                localAttemptCount.incrementAndGet();
            } else {
                request.answerAggregates();
            }
        };
        // More than the hedge budget could move away from the silent replica.
        Stream.generate(() -> startRead(BOUNDED_STALE)).limit(3_000).toList().forEach(CompletableFuture::join);
        assertThat(localAttemptCount.get()).isLessThan(1_500);
    }

    @Test
    void limitsHedgesByBudget() {
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.handler = request -> attemptCount.incrementAndGet();
        var futures = Stream.generate(() -> startRead(BOUNDED_STALE.withTimeout(SHORT_TIMEOUT)))
                .limit(5_000)
                .toList();
        var codes = futures.stream()
                .map(future -> FakeCluster.getFailure(future).getCode())
                .toList();
        // A read that starts after others have timed out is refused without an attempt.
        assertThat(codes).contains(ErrorCode.NO_QUORUM).isSubsetOf(ErrorCode.NO_QUORUM, ErrorCode.OVERLOADED);
        int sentCount = Collections.frequency(codes, ErrorCode.NO_QUORUM);
        assertThat(attemptCount.get()).isLessThanOrEqualTo(sentCount + 500 + 20);
    }

    @Test
    void movesAwayFromClosedOrRefusingReplica() {
        cluster.getNode(2).close();
        cluster.handler = request -> {
            if (request.nodeId() == 3) {
                request.answerAggregates();
            } else {
                request.refuse(ErrorCode.NO_QUORUM);
            }
        };
        assertThat(startRead(ReadOptions.DEFAULTS).join().nodeId()).isEqualTo(3);
    }

    @Test
    void sendsPinnedReadToOneNodeAndReportsItsRefusal() throws Exception {
        CompletableFuture<ReadResult> future =
                startRead(ReadOptions.DEFAULTS.withPinnedNode(3).withTimeout(Duration.ofSeconds(1)));
        cluster.takeRequest(FrameType.READ_AGGREGATES, 3).refuse(ErrorCode.POSITION_NOT_REACHED);
        cluster.takeRequest(FrameType.READ_AGGREGATES, 3);
        assertFailure(future, ErrorCode.POSITION_NOT_REACHED);
        assertThat(cluster.getWaitingRequestCount()).isZero();
        assertFailure(startRead(ReadOptions.DEFAULTS.withPinnedNode(4)), ErrorCode.INVALID_INPUT, "pinnedNodeId=4");
    }

    @Test
    void sendsOtherPartitionsPositionsOnlyForSecondaryKey() throws Exception {
        int partition = cluster.layout.findPartition("4000");
        Map<Integer, Long> offsets = Map.of(partition, 7L, (partition + 1) % FakeCluster.PARTITION_COUNT, 8L);
        ReadOptions options =
                BOUNDED_STALE.withPinnedNode(2).withMinPosition(Token.of(FakeCluster.CLUSTER_ID, offsets));
        startRead(options);
        assertThat(cluster.takeRequest(FrameType.READ_AGGREGATES, 2).getMinPositions())
                .isEqualTo(Map.of(partition, 7L));
        client.readAsync(STREAM, "merchant", "m1", options);
        assertThat(cluster.takeRequest(FrameType.READ_AGGREGATES, 2).getMinPositions())
                .isEqualTo(offsets);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void allowsAPartialAnswerOnlyWithTheOwnOffsets(long maxStalenessMillis) {
        replaceClient(cluster.createBuilder().readYourWrites(true));
        CompletableFuture<FakeRequest> partialRead = new CompletableFuture<>();
        CompletableFuture<FakeRequest> completeRead = new CompletableFuture<>();
        cluster.handler = request -> {
            if (request.type() == FrameType.APPEND) {
                request.answerAppend(7);
            } else if (request.getMinPositions().isEmpty()) {
                completeRead.complete(request);
                request.answerAggregates();
            } else {
                // Accepted data loss has taken the append.
                partialRead.complete(request);
                request.refuse(ErrorCode.INVALID_TOKEN);
            }
        };
        Token token = client.append(STREAM, FakeCluster.createEvent()).getToken();
        CompletableFuture<ReadResult> result = client.readAsync(
                STREAM,
                "merchant",
                "m1",
                ReadOptions.DEFAULTS.withMaxStalenessMillis(maxStalenessMillis).withPartialAllowed());

        // The staleness bound, the count of minimum positions, the stream, the key index and the flags.
        assertThat(completeRead.join().body()).startsWith(0, 0, 0, 1, 0);
        assertThat(partialRead.join().getMinPositions()).isEqualTo(token.getOffsets());
        assertThat(result.join().missingSources()).isEmpty();
    }

    @Test
    void attachesHighestOwnOffsetWithReadYourWrites() throws Exception {
        replaceClient(cluster.createBuilder().readYourWrites(true));
        for (long offset : new long[] {9, 4}) {
            CompletableFuture<AppendResult> append = startAppend();
            cluster.takeRequest(FrameType.APPEND, 1).answerAppend(offset);
            append.get();
        }
        client.readAsync(STREAM, "merchant", "m1", BOUNDED_STALE.withPinnedNode(2));
        assertThat(cluster.takeRequest(FrameType.READ_AGGREGATES, 2).getMinPositions())
                .isEqualTo(Map.of(cluster.layout.findPartition("4000"), 9L));
    }

    @Test
    void refusesForeignToken() {
        assertFailure(
                startRead(ReadOptions.DEFAULTS.withMinPosition(Token.of(new UUID(1, 1), Map.of(0, 1L)))),
                ErrorCode.INVALID_TOKEN);
    }

    @Test
    void returnsStoredEventWithItsPrimaryKey() {
        cluster.handler = request -> request.answerRead(writer -> writer.writeBoolean(true)
                .writeVarLong(77)
                .writeVarLong(1)
                .writeVarLong(2)
                .writeVarLong(8)
                .writeSignedVarLong(3));
        StoredEvent event =
                client.readEvent(STREAM, "4000", "e1", ReadOptions.DEFAULTS).event();
        assertThat(event)
                .isEqualTo(new StoredEvent(
                        77,
                        Map.of("card", "4000", "refunded", 3L),
                        new Position(cluster.layout.findPartition("4000"), 1, 2)));
    }
}
