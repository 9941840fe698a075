package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.server.config.NodeConfig;

/** What all connections of a node share. */
public record NetworkContext(NodeConfig config, SchemaDescriptor schema, NodeHello hello, PeerAddresses addresses) {}
