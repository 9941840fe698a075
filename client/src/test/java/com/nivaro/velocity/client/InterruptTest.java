package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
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

    @Test
    void endsARetryLoopWithoutSendingAgain() {
        Thread.currentThread().interrupt();
        assertInterrupted(() -> client.append(STREAM, FakeCluster.createEvent()), ErrorCode.INTERRUPTED);
        assertThat(ErrorCode.INTERRUPTED.isRetryable()).isFalse();
        client.close();
        assertThat(cluster.getWaitingRequestCount()).isZero();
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
