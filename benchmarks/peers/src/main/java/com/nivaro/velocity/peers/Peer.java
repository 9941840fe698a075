package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.peer.PeerClient;

/** Another system that does the authorization job. */
public interface Peer {
    /** Returns when the servers accept authorizations. */
    void startServers(PeerLab lab);

    /** Is called on a thread in the client namespace of {@code zone}. Threads that it starts inherit that namespace. */
    PeerClient connectClient(PeerLab lab, String zone);

    /** Returns when the servers have written a snapshot. Does nothing in a system that is configured without them. */
    default void takeSnapshot(PeerLab lab) {}

    /** Spreads cards evenly over {@code shardCount} shards. */
    static int findShard(long card, int shardCount) {
        return (int) (((card * 0x9E3779B97F4A7C15L) >>> 33) % shardCount);
    }
}
