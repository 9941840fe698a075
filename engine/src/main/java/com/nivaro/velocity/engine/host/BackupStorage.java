package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.frame.BackupTicket;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Retains the files of one replica for a backup. No method blocks. Each callback runs later on the shard's thread, with
 * the size in bytes of the retained files, or with {@link #FAILED}.
 */
public interface BackupStorage {
    long FAILED = -1;

    /** Retains the files of the last checkpoint, which must be at {@code minimumIndex} or later. */
    void retainCheckpoint(BackupTicket ticket, long minimumIndex, LongConsumer callback);

    /** Adds the recorded entries to the retained files, which can then be downloaded. */
    void storeEntries(BackupTicket ticket, List<byte[]> chunks, LongConsumer callback);
}
