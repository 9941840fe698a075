package com.nivaro.velocity.server.network;

import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.tls.NodeTls;
import org.jspecify.annotations.Nullable;

/** What all connections of a node share. {@code tls} is null if the node uses plaintext. */
public record NetworkContext(
        NodeConfig config,
        NodeHello hello,
        PeerAddresses addresses,
        NodeSecurity security,
        PeerMonitor peerMonitor,
        @Nullable NodeTls tls) {}
