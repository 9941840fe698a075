package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call reports only an error whose promise holds for all of its requests and attempts. */
class ErrorPromisesTest extends FakeClusterFixture {
    private static final DecisionRequest REFUND =
            DecisionRequest.of("refund", "r1", "4000").withEventId("e1").with("amount", 5);

    @ParameterizedTest
    @CsvSource({
        "true, UNKNOWN_DECISION, NO_QUORUM",
        "true, INVALID_INPUT, NO_QUORUM",
        "true, FORBIDDEN, NO_QUORUM",
        "true, AGGREGATE_INCOMPLETE, NO_QUORUM",
        "true, RESTORE_NOT_ACCEPTED, NO_QUORUM",
        "true, ERASED, NO_QUORUM",
        "false, ERASED, ERASED",
        "true, IDENTITY_CONFLICT, IDENTITY_CONFLICT",
        "false, UNKNOWN_DECISION, UNKNOWN_DECISION",
        "false, AGGREGATE_INCOMPLETE, AGGREGATE_INCOMPLETE"
    })
    void deniesABindingOnlyIfTheCallCreatedNone(boolean isNewBinding, ErrorCode refusal, ErrorCode expectedCode) {
        handleWrites(request -> {
            if (request.type() == FrameType.BIND) {
                answerBinding(request, isNewBinding);
            } else {
                request.refuse(refusal);
            }
        });
        assertFailure(client.decideAsync(STREAM, REFUND), expectedCode, "scripted refusal");
    }

    @ParameterizedTest
    @CsvSource({"BIND", "DECIDE"})
    void doesNotDenyABindingThatALostAttemptMayHaveCreated(FrameType refusedStep) {
        AtomicInteger attemptCount = new AtomicInteger();
        handleWrites(request -> {
            if (attemptCount.getAndIncrement() == 0) {
                request.refuse(ErrorCode.OUTCOME_UNKNOWN);
            } else if (request.type() == refusedStep) {
                request.refuse(ErrorCode.UNKNOWN_DECISION);
            } else {
                answerBinding(request, false);
            }
        });
        assertFailure(client.decideAsync(STREAM, REFUND), ErrorCode.NO_QUORUM, "may be bound");
    }

    @Test
    void refusesARequestThatANodeWouldCloseItsConnectionFor() {
        Event event = FakeCluster.createEvent().withDecision("decline").withRecordedDecline("r".repeat(70_000), null);
        cluster.featureLevel = FeatureRange.CURRENT_BUILD.maxLevel();
        replaceClient(cluster.createBuilder());

        assertFailure(
                client.appendAsync(STREAM, event, AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT)),
                ErrorCode.TOO_LARGE,
                "above the limit");
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @Test
    void reportsAnIncompleteAggregateAtOnceAndAsRetryable() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.AGGREGATE_INCOMPLETE);

        assertFailure(future, ErrorCode.AGGREGATE_INCOMPLETE);
        assertThat(FakeCluster.getFailure(future).isRetryable()).isTrue();
    }

    @Test
    void reportsAWriteThatWaitedForASchemaVersionAsNoQuorum() {
        cluster.handler = request -> request.refuse(ErrorCode.POSITION_NOT_REACHED);
        assertFailure(startShortAppend(), ErrorCode.NO_QUORUM);
    }

    @Test
    void readsNoIncludedKeyForTheReplayOfAFirstAnswer() {
        cluster.handler = request -> {
            if (request.type() == FrameType.APPEND) {
                // The position, as_of, the duplicate flag, the original position, and no aggregates.
                request.answer(writer -> writer.writeBytes(new byte[] {1, 5, 100, 1, 1, 5, 0}));
            } else {
                request.answerAggregates();
            }
        };
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of("merchant"));
        AppendResult replay = client.append(STREAM, FakeCluster.createEvent(), options.withExcludeCurrent(true));

        assertThat(replay.hasAggregates()).isFalse();
        assertThat(replay.included()).isEmpty();
        assertThat(replay.missing()).containsExactly("merchant");
        assertThat(client.append(STREAM, FakeCluster.createEvent(), options).included())
                .containsOnlyKeys("merchant");
    }

    /** Answers every lookup with "not found". */
    private void handleWrites(Consumer<FakeRequest> writeHandler) {
        cluster.handler = request -> {
            if (request.type().isForwardable()) {
                writeHandler.accept(request);
            } else {
                request.answerRead(writer -> writer.writeBoolean(false));
            }
        };
    }

    private static void answerBinding(FakeRequest request, boolean isNew) {
        request.answer(writer -> writer.writeVarLong(1).writeVarLong(1).writeBoolean(isNew));
    }
}
