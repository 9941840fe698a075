package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Precedes a new binding if accepted data loss may have taken one of the quoted spelling. The node of the unquoted
 * spelling may not know of that loss, so a {@code BIND} of the quoted one starts the search for kept outcomes. See {@code
 * journal/bugs/idempotency/lost-quoted-binding.md}.
 */
final class LostQuotedBindingCheck {
    private LostQuotedBindingCheck() {}

    static boolean isNeeded(DecisionCalls.Binding quotedBinding) {
        return quotedBinding.keyPartition().isEmpty() && quotedBinding.mayFollowLoss();
    }

    /**
     * Returns whether the request's own target has an outcome. Its retry then needs no binding of the unquoted spelling,
     * which release 0.1.0 may have used for another target.
     */
    static CompletableFuture<Boolean> hasKeptOutcome(CompletableFuture<?> quotedBinding) {
        return quotedBinding
                .thenApply(answer -> true)
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof VelocityException refusal
                                && (refusal.getCode() == ErrorCode.INVALID_INPUT
                                        || refusal.getCode() == ErrorCode.IDENTITY_CONFLICT)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Fails with {@link ErrorCode#IDENTITY_CONFLICT} if {@code unquotedKey} is unbound, and has an outcome for another target. */
    static CompletableFuture<Boolean> checkKey(
            Call call, String unquotedKey, Supplier<CompletableFuture<?>> quotedBinder) {
        return DecisionCalls.isBound(call, unquotedKey)
                .thenCompose(isBound -> isBound
                        ? CompletableFuture.completedFuture(true)
                        : quotedBinder
                                .get()
                                .thenApply(answer -> true)
                                .exceptionallyCompose(LostQuotedBindingCheck::acceptNewKey));
    }

    /** A quoted key without an outcome is refused as invalid. The next step repeats any other cause of that error. */
    private static CompletableFuture<Boolean> acceptNewKey(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal
                        && refusal.getCode() == ErrorCode.INVALID_INPUT
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(failure);
    }
}
