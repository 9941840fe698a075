package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletableFuture;

/** Delays a node's search for kept outcomes until no decision that relies on a lost binding can add one. */
public interface LossBarrier {
    /** Covers the bindings that {@code bindingPartition} lost before {@code timeline}, in which it has answered a read. */
    CompletableFuture<?> awaitDecisions(Call call, int bindingPartition, long timeline);

    /** For the first feature level, which has no fences. It refuses a timeline that some node may not know yet. */
    static LossBarrier forPropagatedTimeline(long propagatedTimeline) {
        return (call, bindingPartition, timeline) -> timeline <= propagatedTimeline
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(new VelocityException(
                        ErrorCode.NO_QUORUM,
                        "partition=%s binds no new idempotency key until all nodes can know of its accepted data loss"
                                .formatted(bindingPartition)));
    }
}
