package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Commits a fence in every partition. A decision then either precedes it in the log, or has its binding checked after
 * the loss. Thread-safe. See {@code journal/bugs/idempotency/decisions-across-a-data-loss.md}.
 */
public final class FencingBarrier {
    private record Fence(int partition, int bindingPartition, long timeline) {}

    /** A fence makes the running decisions retry, so a committed one is not sent again. */
    private final Set<Fence> committedFences = ConcurrentHashMap.newKeySet();

    /** Covers the bindings that {@code bindingPartition} lost before {@code timeline}, in which it has answered a read. */
    public CompletableFuture<?> awaitDecisions(Call call, int bindingPartition, long timeline) {
        return CompletableFuture.allOf(
                IntStream.range(0, call.cluster().getLayout().getPartitionCount())
                        .mapToObj(partition -> new Fence(partition, bindingPartition, timeline))
                        .filter(fence -> !committedFences.contains(fence))
                        .map(fence -> call.submitWrite(
                                FrameType.FENCE_DECISIONS,
                                fence.partition,
                                new ByteWriter(0),
                                (answer, partition, nodeId) -> committedFences.add(fence)))
                        .toArray(CompletableFuture<?>[]::new));
    }
}
