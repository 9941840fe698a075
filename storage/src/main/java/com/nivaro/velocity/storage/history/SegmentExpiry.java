package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentKind;

/**
 * Decides when a segment ends and when it is dropped, so that a stream takes little more than its retention.
 *
 * <p>The versions of an event can be dropped in any order. A segment's highest time includes conflict times, which only
 * rise from one version to the next, so every version that a dropped one has replaced has expired too.
 */
record SegmentExpiry(RecordExpiry expiry) {
    /** Leaves 3.75% of the retention for future-dated events and the delay of checkpoints, within a total of 110%. */
    private static final int SEGMENTS_PER_RETENTION = 16;

    boolean shouldSeal(Segment segment) {
        long retentionMillis = expiry.getStream(segment.streamId()).retentionMillis();
        // Log time can be set back.
        long ageMillis = Math.abs(expiry.logTime() - segment.createdTime());
        return switch (segment.kind()) {
            case EVENTS -> ageMillis >= retentionMillis / SEGMENTS_PER_RETENTION;
            case ANSWERS ->
                ageMillis >= Math.min(retentionMillis, RecordExpiry.ANSWER_RETENTION_MILLIS) / SEGMENTS_PER_RETENTION;
            case PERMANENT -> mayHaveExpiredOutcomes(segment);
            case KEY_STATE, OUTBOX -> false;
        };
    }

    /**
     * Returns whether events may have expired long before the segment does. No segment of a steady stream lives that long.
     * A segment is rewritten at most once per half of the retention.
     */
    boolean shouldRewrite(Segment segment) {
        RecordExpiry.Stream stream = expiry.getStream(segment.streamId());
        return expiry.allowsRewrites()
                && segment.kind() == SegmentKind.EVENTS
                && segment.isSealed()
                && stream.getLookupCutoff() > 0
                && (segment.createdTime() == Segment.UNKNOWN_TIME || stream.isOverdue(segment.createdTime()));
    }

    /** See {@link ExpiredOutcomeFilter}. */
    boolean mayHaveExpiredOutcomes(Segment segment) {
        return expiry.allowsRewrites()
                && segment.kind() == SegmentKind.PERMANENT
                && segment.createdTime() == Segment.UNKNOWN_TIME
                && expiry.streams().stream().anyMatch(stream -> stream.getLookupCutoff() > 0);
    }

    /** After a retention is shortened, events of any segment may have expired. */
    Segment markIfShortened(Segment segment) {
        return segment.kind() == SegmentKind.EVENTS
                        && expiry.shortenedStreamIds().contains(segment.streamId())
                ? segment.withCreatedTime(Segment.UNKNOWN_TIME)
                : segment;
    }

    boolean shouldDrop(Segment segment) {
        RecordExpiry.Stream stream = expiry.getStream(segment.streamId());
        RecordExpiry.Redaction redaction = stream.redaction();
        boolean haveEventsExpired = segment.highestTime() <= stream.getLookupCutoff();
        boolean isReplayed = redaction != null
                && segment.startOffset() <= redaction.lastOffset()
                && segment.highestTime() > stream.expiredTime();
        return switch (segment.kind()) {
            case EVENTS -> haveEventsExpired && !isReplayed;
            case ANSWERS -> haveEventsExpired || segment.appendedTime() <= expiry.expiredAnswerTime();
            case OUTBOX -> segment.highestTime() <= expiry.trimmedOutboxOffset();
            case PERMANENT, KEY_STATE -> false;
        };
    }
}
