package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Repeats the first step of a decision whose binding may have been lost since that step. */
final class BindingRenewal {
    private BindingRenewal() {}

    /** See {@link RequestRouter#renewBinding}. */
    static CompletableFuture<?> renewBinding(Call call, byte[] body, int keyPartition) {
        DecisionRequestBody decision = new DecisionRequestBody(body);
        String key = decision.readIdempotencyKey();
        Function<String, CompletableFuture<Boolean>> binder = spelling -> {
            DecisionRequestBody spelled = decision.withIdempotencyKey(spelling);
            int bindingPartition =
                    spelled.findBindingPartition(call.cluster().getLayout().getPartitionCount());
            ByteWriter bindingBody = new ByteWriter().writeBytes(spelled.array());
            return call.submitWrite(FrameType.BIND, bindingPartition, bindingBody, (answer, partition, nodeId) -> true);
        };
        String unquotedKey = IdempotencyKeys.removeQuotes(key);
        return DecisionCalls.findBinding(call, key, ReadOptions.DEFAULTS).thenCompose(binding -> {
            if (!key.equals(unquotedKey) && LostQuotedBindingCheck.isNeeded(binding)) {
                return LostQuotedBindingCheck.hasKeptOutcome(binder.apply(key))
                        .thenCompose(
                                isKept -> isKept ? CompletableFuture.completedFuture(true) : binder.apply(unquotedKey));
            }
            if (!binding.keyPartition().equals(Optional.of(keyPartition))) {
                return binder.apply(unquotedKey);
            }
            if (!binding.mayFollowLoss()) {
                return CompletableFuture.completedFuture(true);
            }
            // A binding that replaces a lost one can name another key of keyPartition, which only a BIND detects.
            return binder.apply(key)
                    .exceptionallyCompose(failure -> !key.equals(unquotedKey)
                                    && Futures.unwrapFailure(failure) instanceof VelocityException refusal
                                    && refusal.getCode() == ErrorCode.IDENTITY_CONFLICT
                            ? binder.apply(unquotedKey)
                            : CompletableFuture.failedFuture(failure));
        });
    }
}
