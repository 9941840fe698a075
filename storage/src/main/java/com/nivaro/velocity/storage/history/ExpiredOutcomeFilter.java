package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.RowFilter;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Selects the expired feed records of guarded appends that a migration from release 0.1.0 has put into one permanent segment. */
final class ExpiredOutcomeFilter implements RowFilter {
    private final RecordExpiry expiry;
    private final Map<Integer, Long> lowestRetainedTimeByStream = new HashMap<>();

    ExpiredOutcomeFilter(RecordExpiry expiry) {
        this.expiry = expiry;
    }

    @Override
    public boolean hasExpired(GroupDecoder group, int row) throws IOException {
        if (!group.isRaw(row)) {
            return false;
        }
        ByteWriter key = new ByteWriter();
        ByteWriter value = new ByteWriter();
        group.writeKey(row, false, key);
        group.writeValue(row, false, value);
        try {
            return hasRecordExpired(key.toByteArray(), value.toByteArray());
        } catch (MalformedDataException _) {
            return false;
        }
    }

    /** A segment without such records is not searched again. */
    @Override
    public long computeCreatedTime() {
        return lowestRetainedTimeByStream.isEmpty() ? expiry.logTime() : Segment.UNKNOWN_TIME;
    }

    /** Returns whether a record that this filter has retained is overdue under {@code laterExpiry}. */
    boolean hasOverdueRecord(RecordExpiry laterExpiry) {
        return lowestRetainedTimeByStream.entrySet().stream()
                .anyMatch(entry -> laterExpiry.getStream(entry.getKey()).isOverdue(entry.getValue()));
    }

    private boolean hasRecordExpired(byte[] key, byte[] value) {
        long time =
                key.length > 0 && RecordKeys.isFeedKey(key) ? OutcomeRecord.computeMaxEventTime(value) : Long.MAX_VALUE;
        if (time == Long.MAX_VALUE) {
            return false;
        }
        int streamId = RecordKeys.readStreamId(new ByteReader(key));
        if (time <= expiry.getStream(streamId).getLookupCutoff()) {
            return true;
        }
        lowestRetainedTimeByStream.merge(streamId, time, Math::min);
        return false;
    }
}
