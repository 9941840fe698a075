package com.nivaro.velocity.engine.context;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices from the peers' wall clocks that the local monotonic clock has lost time, as when the machine was suspended and
 * both of its clocks stopped. Every peer that was heard recently must have gained, so one fast peer has no such effect.
 */
final class SuspensionDetector {
    /** Covers the resolution of the wall clocks. */
    private static final long MAX_LOST_MILLIS = 4;

    private static final long MAX_SILENCE_MILLIS = 1_000;

    private static final class Peer {
        /** An upper bound of its wall clock minus the local monotonic clock. */
        long maxOffsetMillis = Long.MAX_VALUE;

        long heardAtMillis;
        boolean hasGained;
    }

    private final Map<Integer, Peer> peersByNodeId = new HashMap<>();

    /** Records a reading of a peer's clock from after {@code requestNanos}. */
    void addUpperBound(int nodeId, long peerWallMillis, long requestNanos) {
        Peer peer = peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
        peer.maxOffsetMillis = Math.min(peer.maxOffsetMillis, peerWallMillis - Math.floorDiv(requestNanos, 1_000_000));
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
