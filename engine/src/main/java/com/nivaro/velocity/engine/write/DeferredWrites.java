package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Writes that wait while a new owner applies the earlier entries, or while it changes the schema. They are kept as sent,
 * because the schema that validates them is not known yet.
 */
final class DeferredWrites {
    /** A request and its body. */
    record Write(FrameType type, Request request, byte[] body) {}

    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private int weight;

    void addWrite(FrameType type, Request request, ByteReader body) {
        weight += PendingWrite.computeWeight(body.getRemaining());
        writes.add(new Write(type, request, body.readBytes(body.getRemaining())));
    }

    boolean isEmpty() {
        return writes.isEmpty();
    }

    int getWeight() {
        return weight;
    }

    /** Stops at the first write that has time left, so that each call costs only as much as it frees. */
    void refuseExpiredWrites(long nowNanos) {
        while (!writes.isEmpty() && nowNanos > writes.getFirst().request().deadlineNanos()) {
            Write write = writes.remove();
            weight -= PendingWrite.computeWeight(write.body().length);
            write.request().refuse(ErrorCode.OVERLOADED, PendingWrite.TIMED_OUT);
        }
    }

    /** Removes all writes, and passes them to {@code action} in the order of their arrival. */
    void drainWrites(Consumer<Write> action) {
        weight = 0;
        while (!writes.isEmpty()) {
            action.accept(writes.remove());
        }
    }
}
