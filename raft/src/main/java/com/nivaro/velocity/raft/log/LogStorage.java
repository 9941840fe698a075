package com.nivaro.velocity.raft.log;

import java.util.List;
import java.util.function.Consumer;

/**
 * The durable log of one replica. No method blocks, and all calls and callbacks are on the shard's thread.
 *
 * <p>Each write returns a sequence number. The numbers rise across all logs of a shard, writes become durable in that
 * order, and the shard is told the highest durable number.
 */
public interface LogStorage {
    /** Writes {@code entry}, which replaces every stored entry at or after its index. */
    long appendEntry(LogEntry entry);

    /** Replaces the replica's epoch, vote and other small state. */
    long saveHardState(byte[] hardState);

    /** Discards every entry, because a checkpoint from a peer was installed at {@code index}. */
    long resetLog(long index, long epoch);

    /**
     * Records in the marker whether the replica is verified, with immediate effect. Storage itself keeps the marker
     * level with the disk: it updates the marker before it reports a write as durable.
     */
    void setVerified(boolean verified);

    /** Records in the marker, instead, that the disk is current but that the next start must ask {@code peerId} first. */
    void setSuspended(int peerId);

    /**
     * Reads consecutive durable entries from {@code firstIndex} in the background: at least one, and no more than
     * fit {@code maxBytes} otherwise. The result is empty if that entry is no longer stored or is unreadable.
     */
    void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /**
     * Permits deletion of entries up to {@code checkpointIndex}. Those from {@code peerNeededIndex} on, which a lagging
     * replica still needs, are kept for as long as the log's size limit allows.
     */
    void releaseEntries(long checkpointIndex, long peerNeededIndex);
}
