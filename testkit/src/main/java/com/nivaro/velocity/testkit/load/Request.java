package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.history.ViolationKind;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request that records its results in the history. It can be sent several times, also concurrently. */
abstract class Request<R> {
    final RunContext context;

    Request(RunContext context) {
        this.context = context;
    }

    abstract CompletableFuture<R> sendAttempt(VelocityClient client);

    /** Sends a call of the traffic, as opposed to one of an audit. */
    CompletableFuture<R> sendMeasuredAttempt(VelocityClient client) {
        return sendAttempt(client);
    }

    abstract void recordAnswer(R answer, long sentNanos, long receivedNanos);

    abstract String describeRequest();

    void recordFailure(ErrorCode code) {}

    boolean isExpectedError(ErrorCode code) {
        return code.isRetryable();
    }

    /** Records the result of one attempt, and returns its error code if it failed. Throws nothing. */
    final @Nullable ErrorCode recordResult(
            @Nullable R answer, @Nullable Throwable failure, long sentNanos, long receivedNanos) {
        if (answer == null) {
            return recordError(failure);
        }
        try {
            recordAnswer(answer, sentNanos, receivedNanos);
            return null;
        } catch (RuntimeException exception) {
            return recordError(exception);
        }
    }

    private ErrorCode recordError(@Nullable Throwable failure) {
        Throwable cause = failure == null ? null : Futures.unwrapFailure(failure);
        ErrorCode code = cause instanceof VelocityException refusal ? refusal.getCode() : ErrorCode.OUTCOME_UNKNOWN;
        if (!(cause instanceof VelocityException) || !isExpectedError(code)) {
            context.history()
                    .getViolations()
                    .add(ViolationKind.UNEXPECTED_ERROR, () -> describeRequest() + " failed with " + cause);
        }
        recordFailure(code);
        return code;
    }
}
