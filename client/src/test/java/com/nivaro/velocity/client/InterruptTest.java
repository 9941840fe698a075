package com.nivaro.velocity.client;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.VelocityException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class InterruptTest extends FakeClusterFixture {
    @Test
    void endsABlockingRead() {
        interruptOnFirstRequest();
        assertInterrupted(() -> client.read(STREAM, "card", "4000"), ErrorCode.INTERRUPTED);
    }

    @Test
    void endsABlockingWriteWithAnUnknownOutcome() {
        interruptOnFirstRequest();
        assertInterrupted(() -> client.append(STREAM, FakeCluster.createEvent()), ErrorCode.OUTCOME_UNKNOWN);
    }

    /** A call goes on after the interrupt, so only one that changes nothing may report {@code interrupted}. */
    @Test
    void keepsThePromiseOfItsErrorInEveryBlockingCall() {
        ReadOptions options = ReadOptions.DEFAULTS;
        Map<String, ThrowingCallable> reads = Map.ofEntries(
                entry("read", () -> client.read(STREAM, "card", "4000")),
                entry("readEvent", () -> client.readEvent(STREAM, "4000", "e1", options)),
                entry("readState", () -> client.readState(STREAM, "card", "4000", options)),
                entry("listEvents", () -> client.listEvents(STREAM, ListRequest.forKey("4000"))),
                entry("findOutcome", () -> client.findOutcome(STREAM, "decline", "r1")),
                entry("readOutcomes", () -> client.readOutcomes(STREAM, null)),
                entry("getStatus", () -> client.getStatus()),
                entry("getMetadata", () -> client.getMetadata()),
                entry("getSchemaProgress", () -> client.getSchemaProgress()),
                entry("refreshSchema", () -> client.refreshSchema(Duration.ofMinutes(1))),
                entry("checkpoint", () -> client.checkpoint()),
                entry("markHistory", () -> client.markHistory()));
        Map<String, ThrowingCallable> writes = Map.of(
                "append", () -> client.append(STREAM, FakeCluster.createEvent()),
                "decide", () -> client.decide(STREAM, DecisionRequest.of("decline", "r1", "4000")),
                "erase", () -> client.erase(STREAM, "4000"),
                "eraseAndDescribe", () -> client.eraseAndDescribe(STREAM, "4000"),
                "confirmDisks", () -> client.confirmDisks(1),
                "acceptDataLoss", () -> client.acceptDataLoss(1),
                "acceptRestore", () -> client.acceptRestore(),
                "submitMetadataCommand",
                        () -> client.submitMetadataCommand(new MetadataCommand.FinalizeUpgrade(3), false));
        List<String> methodNames = Stream.of(VelocityClient.class.getMethods())
                .map(Method::getName)
                .toList();
        assertThat(Stream.concat(reads.keySet().stream(), writes.keySet().stream()))
                .containsOnlyOnceElementsOf(methodNames.stream()
                        .filter(name -> methodNames.contains(name + "Async"))
                        .distinct()
                        .toList());

        Map.of(ErrorCode.INTERRUPTED, reads, ErrorCode.OUTCOME_UNKNOWN, writes)
                .forEach((expectedCode, calls) -> calls.forEach((name, call) -> {
                    replaceClient(cluster.createBuilder());
                    assertThat(interruptWaitingCall(call).getCode()).as(name).isEqualTo(expectedCode);
                }));
    }

    @Test
    void endsARetryLoopWithoutSendingAgain() {
        Thread.currentThread().interrupt();
        assertInterrupted(() -> client.append(STREAM, FakeCluster.createEvent()), ErrorCode.INTERRUPTED);
        assertThat(ErrorCode.INTERRUPTED.isRetryable()).isFalse();
        client.close();
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    private static VelocityException interruptWaitingCall(ThrowingCallable call) {
        var failure = new CompletableFuture<VelocityException>();
        var caller = new Thread(() -> failure.complete(catchThrowableOfType(VelocityException.class, call)));
        caller.start();
        while (caller.isAlive()
                && Stream.of(caller.getStackTrace())
                        .noneMatch(frame -> frame.getMethodName().equals("waitingGet"))) {
            LockSupport.parkNanos(100_000);
        }
        caller.interrupt();
        return failure.join();
    }

    private void interruptOnFirstRequest() {
        Thread caller = Thread.currentThread();
        cluster.handler = request -> {
            cluster.handler = laterRequest -> {};
            caller.interrupt();
        };
    }

    private static void assertInterrupted(ThrowingCallable call, ErrorCode expectedCode) {
        VelocityException failure = catchThrowableOfType(VelocityException.class, call);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(failure.getCode()).isEqualTo(expectedCode);
        assertThat(failure).hasStackTraceContaining("InterruptTest");
    }
}
