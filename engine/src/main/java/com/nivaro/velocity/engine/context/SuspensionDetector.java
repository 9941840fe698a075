package com.nivaro.velocity.engine.context;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices from the peers' wall clocks that the local monotonic clock has lost time, as when the machine was suspended and
 * both of its clocks stopped. A loss is certain once every peer that was heard recently has gained. The gain of one peer
 * is a suspicion, which ends when another peer answers a later request without a gain.
 */
final class SuspensionDetector {
    /** Covers the resolution of the wall clocks. */
    private static final long MAX_LOST_MILLIS = 4;

    private static final long MAX_SILENCE_MILLIS = 1_000;

    private static final class Peer {
        /** An upper bound of its wall clock minus the local monotonic clock. */
        long maxOffsetMillis = Long.MAX_VALUE;

        /** As {@link #maxOffsetMillis}, but raised by each gain that has caused a suspicion. */
        long expectedOffsetMillis = Long.MAX_VALUE;

        /** Whether {@link #maxOffsetMillis} precedes the suspicion. */
        boolean canRefuteSuspicion;

        long heardAtMillis;
        boolean hasGained;
    }

    private final Map<Integer, Peer> peersByNodeId = new HashMap<>();
    private long suspectedNanos = Instants.NEVER;

    /** Returns the instant before which time may have been lost, or {@link Instants#NEVER}. */
    long getSuspectedNanos() {
        return suspectedNanos;
    }

    /** Starts a suspicion and returns true if this reading of a peer's clock from before {@code nowNanos} shows a new gain. */
    boolean detectGain(int nodeId, long peerWallMillis, long nowNanos) {
        Peer peer = peersByNodeId.get(nodeId);
        long offsetMillis = peerWallMillis - Math.floorDiv(nowNanos, 1_000_000);
        if (peer == null || offsetMillis - MAX_LOST_MILLIS <= peer.expectedOffsetMillis) {
            return false;
        }
        peer.expectedOffsetMillis = offsetMillis;
        suspectedNanos = Math.max(suspectedNanos, nowNanos);
        peersByNodeId.values().forEach(other -> other.canRefuteSuspicion = other.maxOffsetMillis != Long.MAX_VALUE);
        peer.canRefuteSuspicion = false;
        return true;
    }

    /** Ends the suspicion if the reply to the request of {@code requestNanos} refutes it. It follows {@link #detectLoss}. */
    void reviewSuspicion(int nodeId, long requestNanos) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer != null && peer.canRefuteSuspicion && !peer.hasGained && requestNanos > suspectedNanos) {
            suspectedNanos = Instants.NEVER;
        }
    }

    /** Records a reading of a peer's clock from after {@code requestNanos}. */
    void addUpperBound(int nodeId, long peerWallMillis, long requestNanos) {
        Peer peer = peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
        long offsetMillis = peerWallMillis - Math.floorDiv(requestNanos, 1_000_000);
        peer.maxOffsetMillis = Math.min(peer.maxOffsetMillis, offsetMillis);
        peer.expectedOffsetMillis = Math.min(peer.expectedOffsetMillis, offsetMillis);
    }

    /** Records a reading of a peer's clock from before {@code nowNanos}, and returns whether time has been lost. */
    boolean detectLoss(int nodeId, long peerWallMillis, long nowNanos) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer == null) {
            return false;
        }
        long nowMillis = Math.floorDiv(nowNanos, 1_000_000);
        peer.heardAtMillis = nowMillis;
        peer.hasGained = peerWallMillis - nowMillis - MAX_LOST_MILLIS > peer.maxOffsetMillis;
        if (!peer.hasGained
                || peersByNodeId.values().stream()
                        .anyMatch(other -> !other.hasGained && nowMillis - other.heardAtMillis <= MAX_SILENCE_MILLIS)) {
            return false;
        }
        peersByNodeId.values().forEach(other -> {
            other.maxOffsetMillis = Long.MAX_VALUE;
            other.hasGained = false;
        });
        return true;
    }
}
