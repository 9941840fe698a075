package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Streams a replica's deltas to the destination owners that have subscribed to them. Applied deltas are committed and
 * equal on all replicas, so an owner takes them from the one in its own zone ({@code journal/secondary-keys.md}).
 */
final class DeltaSender {
    /** With many partitions, deltas wait for up to the maximum, so that one message carries several. */
    private static final long SEND_INTERVAL_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(20);

    private static final long MAX_SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SUBSCRIPTION_TIMEOUT_NANOS = 3 * SourceProofRounds.BACKGROUND_INTERVAL_NANOS;
    private static final int MAX_BATCH_BYTES = 32 * 1024;
    static final int MAX_UNLOGGED_DELTAS = 16_384;

    /** The progress of one destination partition's owner. */
    private static final class Subscription {
        final int nodeId;
        long loggedSequence;
        long sentSequence;
        long lastProgressNanos;
        long expiryNanos;

        /** After a retransmission, one batch is outstanding until the destination has logged it. */
        boolean isProbing;

        Subscription(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final PeerMessenger messenger;
    private final long sendIntervalNanos;

    /** By destination. */
    private final @Nullable Subscription[] subscriptions;

    private long nextSendNanos;

    /** The offset at which the last scan left nothing to send, or -1. */
    private long drainedOffset = -1;

    DeltaSender(PeerMessenger messenger, int partitionCount, long nowNanos) {
        this.messenger = messenger;
        sendIntervalNanos = Math.min(partitionCount * SEND_INTERVAL_NANOS_PER_PARTITION, MAX_SEND_INTERVAL_NANOS);
        subscriptions = new Subscription[partitionCount];
        nextSendNanos = nowNanos;
    }

    /** Starts or renews the stream to the owner of {@code destination}, which has logged through {@code loggedSequence}. */
    void renewSubscription(int destination, int nodeId, long loggedSequence, long nowNanos) {
        Subscription subscription = subscriptions[destination];
        if (subscription == null || subscription.nodeId != nodeId) {
            subscription = new Subscription(nodeId);
            subscriptions[destination] = subscription;
        }
        if (loggedSequence > subscription.loggedSequence) {
            subscription.sentSequence = Math.max(subscription.sentSequence, loggedSequence);
            subscription.lastProgressNanos = nowNanos;
            subscription.isProbing = false;
        } else if (subscription.sentSequence > loggedSequence
                && nowNanos - subscription.lastProgressNanos > RETRANSMISSION_TIMEOUT_NANOS) {
            subscription.sentSequence = loggedSequence;
            subscription.isProbing = true;
        }
        subscription.loggedSequence = loggedSequence;
        subscription.expiryNanos = nowNanos + SUBSCRIPTION_TIMEOUT_NANOS;
        drainedOffset = -1;
    }

    void cancelSubscription(int destination, int nodeId) {
        Subscription subscription = subscriptions[destination];
        if (subscription != null && subscription.nodeId == nodeId) {
            subscriptions[destination] = null;
        }
    }

    /** Sends what is due, and returns the next deadline. */
    long poll(PartitionState state, long nowNanos) {
        if (drainedOffset != state.getOffset() && nowNanos >= nextSendNanos) {
            drainedOffset = state.getOffset();
            for (int destination = 0; destination < subscriptions.length; destination++) {
                Subscription subscription = subscriptions[destination];
                if (subscription != null && canSend(state, destination, subscription, nowNanos)) {
                    sendBatch(state, destination, subscription, nowNanos);
                    if (canSend(state, destination, subscription, nowNanos)) {
                        drainedOffset = -1;
                    }
                }
            }
            nextSendNanos = Instants.getNextMultiple(nowNanos, sendIntervalNanos);
        }
        return drainedOffset == state.getOffset() ? Instants.NO_DEADLINE : nextSendNanos;
    }

    private boolean canSend(PartitionState state, int destination, Subscription subscription, long nowNanos) {
        return Math.max(subscription.sentSequence, state.getTrimmedSequence(destination))
                        < state.getLastDeltaSequence(destination)
                && subscription.sentSequence - subscription.loggedSequence
                        < (subscription.isProbing ? 1 : MAX_UNLOGGED_DELTAS)
                && nowNanos < subscription.expiryNanos
                && messenger.isWritable(subscription.nodeId);
    }

    private void sendBatch(PartitionState state, int destination, Subscription subscription, long nowNanos) {
        if (subscription.sentSequence == subscription.loggedSequence) {
            subscription.lastProgressNanos = nowNanos;
        }
        ByteWriter body = messenger.beginMessage(PeerMessageType.DELTA_BATCH, subscription.nodeId, destination);
        subscription.sentSequence =
                state.writeDeltaBatch(destination, subscription.sentSequence, MAX_BATCH_BYTES, body);
        messenger.endMessage();
    }
}
