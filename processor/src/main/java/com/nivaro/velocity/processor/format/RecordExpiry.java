package com.nivaro.velocity.processor.format;

import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the storage which records it may delete, as of one checkpoint. Bindings, their outcomes and key state never expire.
 *
 * @param logTime that of the checkpoint
 * @param expiredAnswerTime the {@code as_of} up to which first answers have expired
 * @param trimmedOutboxOffset the source offset up to which spilled deltas have been trimmed
 * @param streams by stream id; an absent stream keeps its events
 * @param shortenedStreamIds the streams whose retention was added or shortened since the previous checkpoint
 * @param allowsRewrites whether segments may be rewritten without their expired events, which release 0.2.0 cannot read
 */
public record RecordExpiry(
        long logTime,
        long expiredAnswerTime,
        long trimmedOutboxOffset,
        List<Stream> streams,
        Set<Integer> shortenedStreamIds,
        boolean allowsRewrites,
        RecordPurge purge) {
    /** How long after its {@code as_of} a first answer is replayed. */
    public static final long ANSWER_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

    public static final RecordExpiry NONE = new RecordExpiry(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of());

    /**
     * The expiry of one stream's events.
     *
     * @param retentionMillis {@link Long#MAX_VALUE} if the stream has no retention
     * @param expiredTime a record may be deleted if its event time and its conflict time are at most this
     * @param redaction null unless later events have expired too, but a start restores a longer window from them
     */
    public record Stream(
            long retentionMillis,
            long expiredTime,
            @Nullable Redaction redaction) {
        private static final Stream PERMANENT = new Stream(Long.MAX_VALUE, Long.MIN_VALUE);

        public Stream(long retentionMillis, long expiredTime) {
            this(retentionMillis, expiredTime, null);
        }

        /** Returns the time up to which no lookup needs a record. */
        public long getLookupCutoff() {
            return redaction == null ? expiredTime : redaction.expiredTime;
        }

        /** Returns whether a record of {@code time} has been expired for half of the retention. */
        public boolean isOverdue(long time) {
            return getLookupCutoff() > 0 && time <= getLookupCutoff() - retentionMillis / 2;
        }
    }

    /**
     * What a start needs of the events up to {@code expiredTime}: of their first versions up to {@code lastOffset}, the
     * header, the primary key and the fields with {@code fieldIds}.
     */
    public record Redaction(long expiredTime, long lastOffset, Set<Integer> fieldIds, boolean keepsEventId) {}

    public RecordExpiry(long logTime, long expiredAnswerTime, long trimmedOutboxOffset, List<Stream> streams) {
        this(logTime, expiredAnswerTime, trimmedOutboxOffset, streams, Set.of(), true);
    }

    public RecordExpiry(
            long logTime,
            long expiredAnswerTime,
            long trimmedOutboxOffset,
            List<Stream> streams,
            Set<Integer> shortenedStreamIds,
            boolean allowsRewrites) {
        this(
                logTime,
                expiredAnswerTime,
                trimmedOutboxOffset,
                streams,
                shortenedStreamIds,
                allowsRewrites,
                RecordPurge.NONE);
    }

    public Stream getStream(int streamId) {
        return streamId < streams.size() ? streams.get(streamId) : Stream.PERMANENT;
    }
}
