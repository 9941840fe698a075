package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Repeats the first step of a decision whose binding may have been lost since that step. */
final class BindingRenewal {
    private BindingRenewal() {}

    /** See {@link RequestRouter#renewBinding}. */
    static CompletableFuture<?> renewBinding(Call call, byte[] body, int keyPartition) {
        ByteReader reader = new ByteReader(body);
        ByteWriter bindingBody =
                new ByteWriter().writeVarLong(reader.readVarInt()).writeVarLong(reader.readVarInt());
        String key = PackedText.read(reader);
        int bindingPartition = call.cluster()
                .writePartitionKey(bindingBody, DecisionCalls.IDEMPOTENCY_KEY_LABEL, IdempotencyKeys.removeQuotes(key));
        bindingBody.writeBytes(reader.readBytes(reader.getRemaining()));
        // A binding that replaces a lost one can name another primary key of keyPartition, which only a BIND detects.
        return DecisionCalls.findBinding(call, key, ReadOptions.DEFAULTS)
                .thenCompose(binding -> !binding.mayFollowLoss()
                                && binding.keyPartition().equals(Optional.of(keyPartition))
                        ? CompletableFuture.completedFuture(true)
                        : call.submitWrite(
                                FrameType.BIND, bindingPartition, bindingBody, (answer, partition, nodeId) -> true));
    }
}
