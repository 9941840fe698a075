package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.metadata.ClusterView;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The resolved addresses of the nodes, so that no shard thread waits for DNS. Thread-safe. */
public final class PeerAddresses {
    private final ClusterView view;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();

    public PeerAddresses(ClusterView view) {
        this.view = view;
    }

    /** Resolves every host name, and keeps the previous address of one that fails. Blocks. */
    public void resolveAddresses() {
        for (NodeAddress node : view.getLayout().getNodes()) {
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
