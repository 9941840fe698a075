package com.nivaro.velocity.server.network;

import com.nivaro.velocity.server.config.NodeConfig;

/** What all connections of a node share. */
public record NetworkContext(NodeConfig config, NodeHello hello, PeerAddresses addresses) {}
