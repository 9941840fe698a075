package com.nivaro.velocity.raft.quorum;

/** A node that holds a replica of the partition. */
public record Member(int nodeId, String zone) {}
