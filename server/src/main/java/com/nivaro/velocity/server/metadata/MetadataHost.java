package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveredLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The links and files of a {@link MetadataService}. No method blocks, and callbacks run later on the same thread. */
public interface MetadataHost {
    /** The log of this node's replica of the metadata group, and what it held when it was opened. */
    record OpenedLog(LogStorage storage, RecoveredLog recovered) {}

    /** Returns the buffer for whole frames to another node. The host sends it after the poll, or drops it. */
    ByteWriter getPeerBuffer(int nodeId);

    boolean isWritable(int nodeId);

    /** Returns whether {@code nodeId} is known to be running, although its messages may be far behind. */
    default boolean hasRecentInput(int nodeId) {
        return false;
    }

    /** Replaces this node's copy durably. */
    void storeSnapshot(MetadataSnapshot snapshot, Runnable callback);

    /** Runs {@code task}, which can take seconds, on another thread. The service starts one at a time. */
    void runInBackground(Runnable task, Runnable callback);

    /** Puts a newer state into effect on this node. It is durable here. */
    void applyState(MetadataState state);

    /** Opens the log that was found at start, or else a new one. */
    OpenedLog openLog();

    void deleteLog(Runnable callback);

    List<ReplicaReport> getReplicaReports();

    /** Returns a compiled revision that a shard has and the node's state lacks. It covers the earlier replica reports. */
    @Nullable
    SchemaSource findNewerSchema();

    DiskReport getDiskReport();

    MemoryReport getMemoryReport();

    /** Returns the nodes in this node's configuration file. */
    List<NodeAddress> getConfiguredNodes();

    long getWallClockMillis();

    FeatureRange getSupportedLevels();

    /** Any thread may call it. */
    SchemaCommands getSchemaCommands();
}
