package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The body of a {@code PeerMessageType#ROUND_REQUEST}, which asks every source of a subscription for a proof.
 *
 * @param subscriberId names a shard and its destinations; it is new whenever the shard has gained one
 * @param subscription null unless the request starts or renews the subscription
 */
record RoundRequest(long subscriberId, long round, @Nullable Subscription subscription) {
    /**
     * Sets of partitions.
     *
     * @param ownedDestinations those that get the deltas, and not only notices of them
     * @param summarySources those whose announcements the subscriber has missed
     */
    record Subscription(BitSet destinations, BitSet ownedDestinations, BitSet sources, BitSet summarySources) {}

    static RoundRequest read(ByteReader body, int partitionCount) {
        long subscriberId = body.readLong();
        long round = body.readLong();
        if (!body.hasRemaining()) {
            return new RoundRequest(subscriberId, round, null);
        }
        Subscription subscription = new Subscription(readSet(body), readSet(body), readSet(body), readSet(body));
        if (subscription.destinations.isEmpty() || subscription.destinations.length() > partitionCount) {
            throw new MalformedDataException("a subscription has destinations=%s, but partition_count=%s"
                    .formatted(subscription.destinations, partitionCount));
        }
        return new RoundRequest(subscriberId, round, subscription);
    }

    void write(ByteWriter body) {
        body.writeLong(subscriberId).writeLong(round);
        if (subscription != null) {
            body.writeSizedBytes(subscription.destinations.toByteArray())
                    .writeSizedBytes(subscription.ownedDestinations.toByteArray())
                    .writeSizedBytes(subscription.sources.toByteArray())
                    .writeSizedBytes(subscription.summarySources.toByteArray());
        }
    }

    private static BitSet readSet(ByteReader body) {
        return BitSet.valueOf(body.readSizedBytes());
    }
}
