package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteTest extends FakeClusterFixture {
    @Test
    void sendsEncodedEventToTheOwnersShardAndDecodesTheAnswer() throws Exception {
        CompletableFuture<AppendResult> future = client.appendAsync(
                STREAM, FakeCluster.createEvent().withTime(1L << 42).with("amount", -1));
        FakeRequest request = cluster.takeRequest(FrameType.APPEND, 1);
        assertThat(request.partition()).isEqualTo(cluster.layout.findPartition("4000"));
        assertThat(request.shardIndex()).isEqualTo(cluster.layout.getShardIndex(request.partition(), 1, 2));
        assertThat(request.timeoutMillis()).isLessThan(60_000);
        assertThat(HexFormat.of().formatHex(request.body()))
                .isEqualTo("0001" + "086531" + "124000" + "80808080808001" + "03086d31" + "0401");
        request.answerAppend(9);
        AppendResult result = future.get();
        assertThat(result.isDuplicate()).isFalse();
        assertThat(result.getToken()).isEqualTo(Token.of(FakeCluster.CLUSTER_ID, Map.of(request.partition(), 9L)));
        assertThat(result.aggregates().getLong("count")).isEqualTo(1);
        assertThat(result.aggregates().getDouble("spend")).isEqualTo(0x1p64);
        assertThat(result.aggregates().getValue("spend")).isEqualTo(BigInteger.ONE.shiftLeft(64));
        assertThatThrownBy(() -> result.aggregates().getLong("spend")).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void followsOwnerHintAndIgnoresClaimOfEarlierEpoch() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.NOT_OWNER, 3, 5);
        FakeRequest retry = cluster.takeRequest(FrameType.APPEND, 3);
        cluster.getNode(3).announceOwner(new PartitionOwner(retry.partition(), 2, 4));
        retry.answerAppend(1);
        future.get();
        startAppend();
        cluster.takeRequest(FrameType.APPEND, 3);
    }

    @Test
    void findsOwnerByRotationWhenRefusalsGiveNoHint() {
        cluster.handler = request -> {
            if (request.nodeId() == 3) {
                request.answerAppend(4);
            } else {
                request.refuse(ErrorCode.NOT_OWNER);
            }
        };
        assertThat(startAppend().join().position().offset()).isEqualTo(4);
    }

    @Test
    void resendsSameBodyToNewOwnerWhileTheOldOneIsSilent() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        FakeRequest first = cluster.takeRequest(FrameType.APPEND, 1);
        cluster.getNode(2).announceOwner(new PartitionOwner(first.partition(), 2, 2));
        FakeRequest second = cluster.takeRequest(FrameType.APPEND, 2);
        assertThat(second.body()).isEqualTo(first.body());
        second.answerAppend(8);
        assertThat(future.get().position().offset()).isEqualTo(8);
    }

    @Test
    void doesNotGiveLateAnswerToTheNextRequest() throws Exception {
        CompletableFuture<AppendResult> expired = startShortAppend();
        FakeRequest first = cluster.takeRequest(FrameType.APPEND, 1);
        assertFailure(expired, ErrorCode.OUTCOME_UNKNOWN);
        CompletableFuture<AppendResult> future = startAppend();
        FakeRequest second = cluster.takeRequest(FrameType.APPEND, 1);
        first.answerAppend(1);
        second.answerAppend(2);
        assertThat(future.get().position().offset()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"INVALID_INPUT, OUTCOME_UNKNOWN", "IDENTITY_CONFLICT, IDENTITY_CONFLICT"})
    void resolvesLostAttemptOnlyByLoggedOutcome(ErrorCode refusal, ErrorCode expectedCode) throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).socket().close();
        cluster.takeRequest(FrameType.APPEND, 1).refuse(refusal);
        assertFailure(future, expectedCode);
    }

    @Test
    void keepsOutcomeUnknownWhileTheOldOwnerHasNotAnswered() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.getNode(2)
                .announceOwner(new PartitionOwner(
                        cluster.takeRequest(FrameType.APPEND, 1).partition(), 2, 2));
        cluster.takeRequest(FrameType.APPEND, 2).refuse(ErrorCode.INVALID_INPUT);
        assertFailure(future, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void keepsOutcomeUnknownThroughLaterRefusals() {
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.handler = request ->
                request.refuse(attemptCount.getAndIncrement() == 0 ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM);
        assertFailure(startShortAppend(), ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void reportsNoQuorumWhenNothingWasSent() {
        cluster.getNode(3).redirectsWrites = true;
        cluster.getNode(1).close();
        cluster.handler = request -> request.answer(new ShardStatus(List.of(), Map.of())::write);
        assertThat(client.getStatus().nodes().get(0).reachable()).isFalse();
        CompletableFuture<AppendResult> future = client.appendAsync(
                STREAM,
                FakeCluster.createEvent().with("card", findCard(0)),
                AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT));
        assertFailure(future, ErrorCode.NO_QUORUM, "partition");
    }

    @Test
    void limitsRetriesOfOverloadedWritesByBudget() {
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.handler = request -> {
            attemptCount.incrementAndGet();
            request.refuse(ErrorCode.OVERLOADED);
        };
        List<CompletableFuture<AppendResult>> futures =
                Stream.generate(this::startAppend).limit(10_000).toList();
        futures.forEach(future -> assertFailure(future, ErrorCode.OVERLOADED));
        assertThat(attemptCount.get()).isBetween(20_000, 21_000);
    }

    @Test
    void replacesSilentConnectionAndRetries() {
        cluster.getNode(1).silenceSockets();
        cluster.handler = request -> request.answerAppend(3);
        assertThat(startAppend().join().position().offset()).isEqualTo(3);
    }

    @Test
    void retriesAfterMalformedAnswer() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).answer(writer -> writer.writeByte(1));
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(6);
        assertThat(future.get().position().offset()).isEqualTo(6);
    }

    @Test
    void readsIncludedKeyWithTheEventsTokenOrListsItAsMissing() throws Exception {
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of("merchant"));
        AtomicReference<FakeRequest> lastRead = new AtomicReference<>();
        AtomicInteger appendCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.type() == FrameType.APPEND) {
                request.answerAppend(appendCount.incrementAndGet());
            } else if (request.getMinPositions().containsValue(1L)) {
                lastRead.set(request);
                request.answerAggregates();
            } else {
                request.refuse(ErrorCode.INVALID_INPUT);
            }
        };
        AppendResult result = client.append(STREAM, FakeCluster.createEvent(), options);
        assertThat(result.included()).containsOnlyKeys("merchant");
        assertThat(lastRead.get().getMinPositions()).isEqualTo(result.getToken().getOffsets());
        assertThat(client.append(STREAM, FakeCluster.createEvent(), options).missing())
                .containsExactly("merchant");
    }

    @Test
    void limitsTheWritesInTransitWhileAnswersAreLarge() throws Exception {
        // From another zone, an append can be redirected by its local replica, and so arrive behind the read.
        replaceClient(cluster.createBuilder().zone("a"));
        CompletableFuture<AppendResult> first = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1, 800_000);
        first.get();
        List<CompletableFuture<AppendResult>> appends =
                Stream.generate(this::startAppend).limit(100).toList();
        // A later read on the same connection arrives behind all appends that have been sent.
        var unused = client.readAsync(
                STREAM, "card", findCard(first.get().position().partition()), ReadOptions.DEFAULTS.withPinnedNode(1));
        List<FakeRequest> sent =
                List.of(cluster.takeRequest(FrameType.APPEND, 1), cluster.takeRequest(FrameType.APPEND, 1));
        cluster.takeRequest(FrameType.READ_AGGREGATES, 1).answerAggregates();

        cluster.handler = request -> request.answerAppend(2);
        sent.forEach(request -> request.answerAppend(2));
        for (CompletableFuture<AppendResult> append : appends) {
            assertThat(append.get().position().offset()).isEqualTo(2);
        }
    }

    @Test
    void holdsOnlyAdmittedAnswersWhileIncludedKeysAreRead() throws Exception {
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of("merchant"));
        AtomicInteger readCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.type() == FrameType.APPEND) {
                request.answerAppend(1);
            } else {
                readCount.incrementAndGet();
                request.answerAggregates();
            }
        };
        RequestRouter router = new RequestRouter(client);
        assertThat(router.appendEvent(STREAM, FakeCluster.createEvent(), options, answer -> false)
                        .get()
                        .missing())
                .containsExactly("merchant");
        assertThat(readCount).hasValue(0);
        assertThat(router.appendEvent(STREAM, FakeCluster.createEvent(), options, AppendResult.class::isInstance)
                        .get()
                        .missing())
                .containsExactly("merchant");
        assertThat(readCount).hasPositiveValue();
    }
}
