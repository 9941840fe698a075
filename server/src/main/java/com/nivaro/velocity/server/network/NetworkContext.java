package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.tls.NodeTls;
import org.jspecify.annotations.Nullable;

/** What all connections of a node share. {@code tls} is null if the node uses plaintext. */
public record NetworkContext(
        NodeConfig config,
        ClusterView view,
        NodeHello hello,
        PeerAddresses addresses,
        NodeSecurity security,
        PeerMonitor peerMonitor,
        @Nullable NodeTls tls) {
    /** Returns the cluster map that is in effect. */
    public ClusterLayout getLayout() {
        return view.getLayout();
    }
}
