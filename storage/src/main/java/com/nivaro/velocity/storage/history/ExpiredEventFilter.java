package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.history.segment.RowFilter;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import org.jspecify.annotations.Nullable;

/** Selects the expired rows of one segment of events. */
public final class ExpiredEventFilter implements RowFilter {
    private final RecordExpiry.Stream stream;
    private long lowestRetainedTime = Long.MAX_VALUE;
    private long highestRedactedTime = Long.MIN_VALUE;

    public ExpiredEventFilter(RecordExpiry.Stream stream) {
        this.stream = stream;
    }

    @Override
    public boolean hasExpired(GroupDecoder group, int row) {
        long time = group.getExpiryTime(row);
        if (time > stream.getLookupCutoff()) {
            lowestRetainedTime = Math.min(lowestRetainedTime, time);
            return false;
        }
        if (findRedaction(group, row) == null) {
            return true;
        }
        highestRedactedTime = Math.max(highestRedactedTime, time);
        return !group.isRedacted(row);
    }

    @Override
    public RecordExpiry.@Nullable Redaction findRedaction(GroupDecoder group, int row) {
        RecordExpiry.Redaction redaction = stream.redaction();
        boolean isReplayed = redaction != null
                && group.hasFirstVersions()
                && group.getOffset(row) <= redaction.lastOffset()
                && group.getExpiryTime(row) > stream.expiredTime();
        return isReplayed ? redaction : null;
    }

    /** Redacted rows are due once the last of them has left its window. */
    @Override
    public long computeCreatedTime() {
        return highestRedactedTime == Long.MIN_VALUE
                ? lowestRetainedTime
                : Math.min(lowestRetainedTime, highestRedactedTime + stream.getLookupCutoff() - stream.expiredTime());
    }
}
