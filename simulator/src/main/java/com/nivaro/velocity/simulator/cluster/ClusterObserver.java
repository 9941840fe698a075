package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.log.LogEntry;

/** What the cluster reveals to clients and checkers, each at the instant that it happens. */
public interface ClusterObserver {
    /** Receives a response frame without its length prefix. */
    void onResponse(ByteReader frame);

    void onEntryDurable(int nodeId, int partition, LogEntry entry);

    void onOwnerChanged(PartitionOwner owner);

    /** Reports that a replica has a configuration entry in memory, before it is synced or sent. */
    default void onConfigurationAppended(int partition) {}

    /** Reports that the map lets the old replicas of {@code partition} be deleted. */
    default void onMoveCompleted(int partition) {}
}
