package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The content of a log's segments, from which {@link WriteAheadLog#open(WalScan, Thread.UncaughtExceptionHandler)} opens
 * the log once. A scan changes neither a segment nor the marker, so it may be discarded and repeated.
 */
public final class WalScan {
    final WalOptions options;
    final SegmentPool pool;
    final WalRecovery recovery;
    final List<Segment> usedSegments = new ArrayList<>();
    final List<Segment> emptySegments = new ArrayList<>();

    private WalScan(WalOptions options, Map<Integer, LogPosition> checkpoints) {
        this.options = options;
        pool = new SegmentPool(options);
        recovery = new WalRecovery(checkpoints, options.maxRecoveredBytes(), options.maxOffsetBytes());
    }

    /** Reads every segment. {@code checkpoints} has the durable checkpoint of each partition of this node. */
    public static WalScan scanDirectory(WalOptions options, Map<Integer, LogPosition> checkpoints) throws IOException {
        WalScan scan = new WalScan(options, checkpoints);
        for (Segment segment : scan.pool.loadDirectory()) {
            (scan.recovery.scanSegment(segment) ? scan.usedSegments : scan.emptySegments).add(segment);
        }
        return scan;
    }

    /** Keeps the entries of a partition whose checkpoint has been set aside on disk, for a start that takes it back. */
    public void retainDetachedLog(int partition) {
        recovery.retainDetachedLog(partition);
    }

    /** Returns whether the log has entries that lead from the checkpoint of {@code partition} to its end. */
    public boolean hasEntries(int partition) {
        return recovery.hasEntries(partition);
    }
}
