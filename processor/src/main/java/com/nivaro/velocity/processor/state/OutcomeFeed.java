package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Numbers the outcomes of each stream from 0, so that point lookups of {@link FeedRecord}s list them in order. */
public final class OutcomeFeed {
    private final RecentRecords records;
    private final List<StreamFeed> feedByStream = new ArrayList<>();

    private static final class StreamFeed {
        long count;

        /** The outcomes from this number on are of guarded appends that this release has logged. */
        long spanStart;

        /** The highest time of such an append. */
        long latestTime;

        final ExpiredOutcomeRanges expiredRanges = new ExpiredOutcomeRanges();
    }

    OutcomeFeed(int streamCount, RecentRecords records) {
        this.records = records;
        setStreamCount(streamCount);
    }

    void setStreamCount(int streamCount) {
        while (feedByStream.size() < streamCount) {
            feedByStream.add(new StreamFeed());
        }
    }

    public long getCount(int streamId) {
        return feedByStream.get(streamId).count;
    }

    /** Returns whether a release after 0.1.0 has logged a guarded append of the stream. */
    boolean hasExpiringOutcomes(int streamId) {
        return feedByStream.get(streamId).latestTime != 0;
    }

    public ExpiredOutcomeRanges getExpiredRanges(int streamId) {
        return feedByStream.get(streamId).expiredRanges;
    }

    /** Starts the record of the next outcome of a stream, and returns the writer of its value. */
    public ByteWriter beginOutcome(int streamId) {
        byte[] key = RecordKeys.createFeedKey(streamId, feedByStream.get(streamId).count++);
        return records.beginRecord(key, 0, key.length);
    }

    /** Ends an outcome that no span may cover: it never expires, or some replicas have it in a checkpoint of 0.1.0. */
    public void endOutcome(int streamId) {
        records.endRecord();
        feedByStream.get(streamId).spanStart = getCount(streamId);
    }

    /** Ends the outcome of a guarded append, and puts the spans that it completes. */
    public void endExpiringOutcome(int streamId, long eventTime) {
        records.endRecord();
        StreamFeed feed = feedByStream.get(streamId);
        feed.latestTime = Math.max(feed.latestTime, eventTime);
        int maxLevel = Math.min(Long.numberOfTrailingZeros(feed.count), FeedRecord.MAX_SPAN_LEVEL);
        for (int level = FeedRecord.MIN_SPAN_LEVEL;
                level <= maxLevel && feed.count - (1L << level) >= feed.spanStart;
                level++) {
            records.putRecord(
                    FeedRecord.createSpanKey(streamId, level, feed.count - 1), FeedRecord.encodeSpan(feed.latestTime));
        }
    }

    boolean hasCounts(List<Long> counts) {
        for (int streamId = 0; streamId < feedByStream.size(); streamId++) {
            if (getCount(streamId) != OutcomeCounts.getCount(counts, streamId)) {
                return false;
            }
        }
        return true;
    }

    List<Long> listCounts() {
        return feedByStream.stream().map(feed -> feed.count).toList();
    }

    void writeCheckpoint(ByteWriter metadata) {
        feedByStream.forEach(feed ->
                metadata.writeVarLong(feed.count).writeVarLong(feed.spanStart).writeVarLong(feed.latestTime));
    }

    void restoreCheckpoint(ByteReader metadata, boolean isV010Format) {
        for (StreamFeed feed : feedByStream) {
            feed.count = metadata.readVarLong();
            feed.spanStart = isV010Format ? feed.count : metadata.readVarLong();
            feed.latestTime = isV010Format ? 0 : metadata.readVarLong();
        }
    }
}
