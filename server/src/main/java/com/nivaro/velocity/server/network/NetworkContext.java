package com.nivaro.velocity.server.network;

import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.PeerAddresses;
import com.nivaro.velocity.server.network.peer.PeerMonitor;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.tls.NodeTls;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What all connections of a node share. {@code tls} is null if the node uses plaintext. */
public record NetworkContext(
        NodeConfig config,
        ClusterView view,
        NodeHello hello,
        PeerAddresses addresses,
        NodeSecurity security,
        PeerMonitor peerMonitor,
        @Nullable NodeTls tls,
        CallerClocks callerClocks,
        CompletableFuture<RequestRouter> router,
        CompletableFuture<Boolean> routerRequest) {

    /** The node completes {@code router} once it listens and {@code routerRequest} is complete. */
    public NetworkContext(
            NodeConfig config,
            ClusterView view,
            NodeHello hello,
            PeerAddresses addresses,
            NodeSecurity security,
            PeerMonitor peerMonitor,
            @Nullable NodeTls tls) {
        this(
                config,
                view,
                hello,
                addresses,
                security,
                peerMonitor,
                tls,
                new CallerClocks(
                        config.clockToleranceMillis(), config.environment().wallClock()),
                new CompletableFuture<>(),
                new CompletableFuture<>());
    }

    /** Makes the node create its router, and returns null until it has. */
    public @Nullable RequestRouter requestRouter() {
        routerRequest.complete(true);
        return router.getNow(null);
    }

    /** Returns the cluster map that is in effect. */
    public ClusterLayout getLayout() {
        return view.getLayout();
    }
}
