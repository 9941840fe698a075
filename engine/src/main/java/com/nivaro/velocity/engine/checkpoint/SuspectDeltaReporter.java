package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Tells every partition that a diverged replica may have sent it wrong deltas, until each has labelled its totals. */
public final class SuspectDeltaReporter {
    private static final long SEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;
    private final int partition;
    private final BitSet pendingDestinations = new BitSet();

    /** Tells the confirmations of this report from those of earlier ones. */
    private long reportId;

    private long nextSendNanos;

    SuspectDeltaReporter(ShardContext context, int partition) {
        this.context = context;
        this.partition = partition;
    }

    /** Consumes a {@link PeerMessageType#SUSPECT_DELTAS_LOGGED}. */
    public void receiveConfirmation(ByteReader body) {
        int destination = context.readPartition(body);
        if (body.readLong() == reportId) {
            pendingDestinations.clear(destination);
        }
    }

    /** Sends one report to the replica of {@code destination} on {@code nodeId}, and does not repeat it. */
    public void sendReport(int nodeId, int destination) {
        context.messenger()
                .beginMessage(PeerMessageType.SUSPECT_DELTAS, nodeId, destination)
                .writeVarLong(partition)
                .writeLong(reportId);
        context.messenger().endMessage();
    }

    void startReport(long nowNanos) {
        pendingDestinations.set(0, context.getLayout().getPartitionCount());
        reportId = context.random().nextLong();
        nextSendNanos = nowNanos;
    }

    boolean isPending() {
        return !pendingDestinations.isEmpty();
    }

    /** Sends to every replica of a destination, because only its owner answers. */
    void poll(long nowNanos) {
        if (!isPending() || nowNanos < nextSendNanos) {
            return;
        }
        nextSendNanos = nowNanos + SEND_INTERVAL_NANOS;
        pendingDestinations.stream().forEach(destination -> {
            for (NodeAddress node : context.getLayout().getHolders(destination)) {
                if (context.messenger().isWritable(node.id())) {
                    sendReport(node.id(), destination);
                }
            }
        });
    }
}
