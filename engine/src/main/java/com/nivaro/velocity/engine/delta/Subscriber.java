package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A shard that has subscribed to sources on this one, and the next message to it. */
final class Subscriber {
    final int nodeId;
    final long id;
    final List<SubscriptionProgress> subscriptions = new ArrayList<>();
    final ByteWriter announcements = new ByteWriter();

    BitSet destinations = new BitSet();
    BitSet ownedDestinations = new BitSet();
    long expiryNanos;

    /** Whether the last of {@link #announcements} is incomplete, and takes the new runs of its source. */
    boolean takesRuns;

    int itemsPrefixOffset;

    Subscriber(int nodeId, long id) {
        this.nodeId = nodeId;
        this.id = id;
    }

    void sendAnnouncements(PeerMessenger messenger) {
        if (!announcements.isEmpty()) {
            messenger
                    .beginMessage(PeerMessageType.ANNOUNCEMENTS, nodeId, destinations.nextSetBit(0))
                    .writeLong(id)
                    .writeBytes(announcements.getArray(), 0, announcements.getSize());
            messenger.endMessage();
            announcements.clear();
        }
    }
}
