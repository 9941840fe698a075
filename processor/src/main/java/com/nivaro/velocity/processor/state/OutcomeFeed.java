package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** Numbers the outcomes of each stream from 0 without gaps, so that point lookups suffice to list them in order. */
public final class OutcomeFeed {
    private long[] countByStream;

    OutcomeFeed(int streamCount) {
        countByStream = new long[streamCount];
    }

    void setStreamCount(int streamCount) {
        countByStream = Arrays.copyOf(countByStream, streamCount);
    }

    /** Returns the record key for the next outcome of a stream. */
    public byte[] addOutcome(int streamId) {
        return RecordKeys.createFeedKey(streamId, countByStream[streamId]++);
    }

    List<Long> listCounts() {
        return Arrays.stream(countByStream).boxed().toList();
    }

    void writeCheckpoint(ByteWriter metadata) {
        for (long count : countByStream) {
            metadata.writeVarLong(count);
        }
    }

    void restoreCheckpoint(ByteReader metadata) {
        for (int streamId = 0; streamId < countByStream.length; streamId++) {
            countByStream[streamId] = metadata.readVarLong();
        }
    }
}
