package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.ViolationKind;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reuses the identity of an acknowledged write with another payload, which must be refused as a conflict. */
final class ConflictProbe<R> extends Request<R> {
    private final Request<R> original;
    private final Function<VelocityClient, CompletableFuture<R>> conflictingCall;

    ConflictProbe(Request<R> original, Function<VelocityClient, CompletableFuture<R>> conflictingCall) {
        super(original.context);
        this.original = original;
        this.conflictingCall = conflictingCall;
    }

    @Override
    CompletableFuture<R> sendAttempt(VelocityClient client) {
        return conflictingCall.apply(client);
    }

    @Override
    void recordAnswer(R answer, long sentNanos, long receivedNanos) {
        context.history()
                .getViolations()
                .add(ViolationKind.CONFLICT_NOT_DETECTED, () -> describeRequest() + " was answered with " + answer);
    }

    @Override
    boolean isExpectedError(ErrorCode code) {
        return code == ErrorCode.IDENTITY_CONFLICT || super.isExpectedError(code);
    }

    @Override
    String describeRequest() {
        return "another payload for " + original.describeRequest();
    }
}
