package com.nivaro.velocity.processor.history;

import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;

/** Answers whether a primary key has a stored event, and if none was found, below which offset the search continues. */
public final class KeyEventSearch implements HistoryQuery {
    private final RecentHistory recent;
    private final StoredHistory.KeyRange range;
    private long visitedOffset;
    private boolean hasEvent;

    /** {@code key} is a {@code text}. */
    public KeyEventSearch(RecentRecords records, int streamId, byte[] key, long endOffset) {
        recent = new RecentHistory(records);
        range = new StoredHistory.KeyRange(streamId, key, endOffset, -1, EventListing.MAX_READ_COUNT);
    }

    @Override
    public void runQuery(StoredHistory history) throws IOException {
        recent.visitKeyEvents(range.streamId(), range.primaryKey(), (_, _, _, _) -> hasEvent = true);
        if (!hasEvent) {
            visitedOffset = history.scanKeyEvents(range, (_, _) -> {
                hasEvent = true;
                return false;
            });
        }
    }

    /** The key is erased, so no later state has another event of it. */
    @Override
    public ByteWriter findAnswer() {
        return new ByteWriter().writeBoolean(hasEvent).writeVarLong(visitedOffset);
    }

    @Override
    public void close() {
        recent.close();
    }
}
