package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Collects what destinations have committed of a partition's deltas. A follower passes that to its owner, which logs a
 * command that trims the outbox. Both repeat until the command is applied.
 */
public final class OutboxTrimmer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardContext context;
    private final int partition;

    /** By destination. */
    private final long[] deliveredSequences;

    private long nextAttemptNanos;

    public OutboxTrimmer(ShardContext context, int partition, long nowNanos) {
        this.context = context;
        this.partition = partition;
        deliveredSequences = new long[context.getLayout().getPartitionCount()];
        nextAttemptNanos = nowNanos;
    }

    void recordDelivery(int destination, long deliveredSequence) {
        deliveredSequences[destination] = Math.max(deliveredSequences[destination], deliveredSequence);
    }

    public void receiveDeliveries(ByteReader body) {
        while (body.hasRemaining()) {
            recordDelivery(context.readPartition(body), body.readVarLong());
        }
    }

    public void proposeTrim(PartitionState state, CommandLog log, long nowNanos) {
        if (tryBeginAttempt(state, nowNanos)) {
            log.addInternalCommand(entry -> state.writeTrimCommand(deliveredSequences, entry), nowNanos);
        }
    }

    public void sendDeliveries(PartitionState state, int ownerNodeId, long nowNanos) {
        if (tryBeginAttempt(state, nowNanos)) {
            ByteWriter body =
                    context.messenger().beginMessage(PeerMessageType.DELIVERED_DELTAS, ownerNodeId, partition);
            findTrimmableDestinations(state)
                    .forEach(destination ->
                            body.writeVarLong(destination).writeVarLong(deliveredSequences[destination]));
            context.messenger().endMessage();
        }
    }

    private boolean tryBeginAttempt(PartitionState state, long nowNanos) {
        if (nowNanos < nextAttemptNanos) {
            return false;
        }
        nextAttemptNanos = Instants.getNextMultiple(nowNanos, INTERVAL_NANOS);
        return findTrimmableDestinations(state).findAny().isPresent();
    }

    /** A destination can be ahead of this replica, because another one has supplied it. */
    private IntStream findTrimmableDestinations(PartitionState state) {
        return IntStream.range(0, deliveredSequences.length)
                .filter(destination ->
                        Math.min(deliveredSequences[destination], state.getLastDeltaSequence(destination))
                                > state.getTrimmedSequence(destination));
    }
}
