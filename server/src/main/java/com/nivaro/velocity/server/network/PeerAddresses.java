package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.NodeAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The resolved addresses of the nodes, so that no shard thread waits for DNS. Thread-safe. */
public final class PeerAddresses {
    private final List<NodeAddress> nodes;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();

    public PeerAddresses(List<NodeAddress> nodes) {
        this.nodes = nodes;
    }

    /** Resolves every host name, and keeps the previous address of one that fails. Blocks. */
    public void resolveAddresses() {
        for (NodeAddress node : nodes) {
            InetSocketAddress address = new InetSocketAddress(node.host(), node.port());
            if (!address.isUnresolved()) {
                addresses.put(node.id(), address);
            }
        }
    }

    public @Nullable InetSocketAddress findAddress(int nodeId) {
        return addresses.get(nodeId);
    }
}
