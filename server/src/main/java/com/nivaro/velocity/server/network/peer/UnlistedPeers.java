package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connecting nodes of this incarnation whose id or address the map does not list, so that it may be outdated.
 * A peer's HELLO ends with its address and a tag, which only a holder of the cluster secret can compute. Such a holder
 * can also add nodes. See {@code journal/bugs/data-loss/outdated-map-without-a-new-node.md}. Thread-safe.
 */
public final class UnlistedPeers {
    /** A refused peer tries again every second, so it has connected by then if the map has come to list it. */
    private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** {@code address} is null unless the HELLO had one with a valid tag. */
    private record Refusal(@Nullable NodeAddress address, long timeNanos) {}

    private final NodeConfig config;
    private final Map<Integer, Refusal> refusalsByNodeId = new TreeMap<>();

    UnlistedPeers(NodeConfig config) {
        this.config = config;
    }

    /** Writes the end of this node's HELLO. */
    public void writeOwnAddress(ByteWriter hello) {
        NodeAddress address = config.layout().getNode(config.nodeId());
        hello.writeString(address.host()).writeVarLong(address.port()).writeLong(computeTag(address));
    }

    /** Returns the addresses from which a newer map may be fetched. Their zones are empty. */
    public synchronized List<NodeAddress> listAddresses() {
        removeExpiredRefusals();
        return refusalsByNodeId.values().stream()
                .map(Refusal::address)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Throws {@link ErrorCode#NO_QUORUM} if there is such a node. */
    public synchronized void requireNone() {
        removeExpiredRefusals();
        if (!refusalsByNodeId.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    ("nodes %s are running and may have acknowledged writes, but the cluster map of node %s lacks their addresses;"
                                    + " if this persists, list them in its nodes, or stop them to give up their writes")
                            .formatted(refusalsByNodeId.keySet(), config.nodeId()));
        }
    }

    /** {@code hello} is at what {@link #writeOwnAddress} has written, or at its end. */
    void recordRefusal(int nodeId, ByteReader hello) {
        addPeer(nodeId, readProvenAddress(nodeId, hello));
    }

    /** As {@link #recordRefusal}, if {@code hello} proves another address than that of {@code member}. */
    void compareAddress(NodeAddress member, ByteReader hello) {
        NodeAddress address = readProvenAddress(member.id(), hello);
        if (address != null && !(address.host().equals(member.host()) && address.port() == member.port())) {
            addPeer(member.id(), address);
        }
    }

    private @Nullable NodeAddress readProvenAddress(int nodeId, ByteReader hello) {
        if (!hello.hasRemaining()) {
            return null;
        }
        NodeAddress address = new NodeAddress(nodeId, "", hello.readString(), hello.readVarInt());
        return hello.readLong() == computeTag(address) ? address : null;
    }

    private synchronized void addPeer(int nodeId, @Nullable NodeAddress address) {
        removeExpiredRefusals();
        refusalsByNodeId.put(nodeId, new Refusal(address, MonotonicClock.nanoTime()));
    }

    private void removeExpiredRefusals() {
        long nowNanos = MonotonicClock.nanoTime();
        refusalsByNodeId.values().removeIf(refusal -> nowNanos - refusal.timeNanos() > VALIDITY_NANOS);
    }

    /** A cluster without a secret has no credentials either, and lets any caller add nodes. */
    private long computeTag(NodeAddress address) {
        ClusterSecret secret = config.security().secret();
        return secret == null ? 0 : secret.deriveAddressTag(address);
    }
}
