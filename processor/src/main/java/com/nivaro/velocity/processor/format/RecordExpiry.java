package com.nivaro.velocity.processor.format;

import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Tells the storage which records it may delete, as of one checkpoint. Bindings, outcomes and key state never expire.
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
        boolean allowsRewrites) {
    /** How long after its {@code as_of} a first answer is replayed. */
    public static final long ANSWER_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

    public static final RecordExpiry NONE = new RecordExpiry(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of());

    /**
     * The expiry of one stream's events.
     *
     * @param retentionMillis {@link Long#MAX_VALUE} if the stream has no retention
     * @param expiredTime a record may be deleted if its event time and its conflict time are at most this
     */
    public record Stream(long retentionMillis, long expiredTime) {
        private static final Stream PERMANENT = new Stream(Long.MAX_VALUE, Long.MIN_VALUE);
    }

    public RecordExpiry(long logTime, long expiredAnswerTime, long trimmedOutboxOffset, List<Stream> streams) {
        this(logTime, expiredAnswerTime, trimmedOutboxOffset, streams, Set.of(), true);
    }

    public Stream getStream(int streamId) {
        return streamId < streams.size() ? streams.get(streamId) : Stream.PERMANENT;
    }

    /** Returns an expiry that also keeps, by stream id, the events after {@code cutoffByStream}. */
    public RecordExpiry keepEventsAfter(IntToLongFunction cutoffByStream) {
        List<Stream> lowered = IntStream.range(0, streams.size())
                .mapToObj(id -> new Stream(
                        streams.get(id).retentionMillis,
                        Math.min(streams.get(id).expiredTime, cutoffByStream.applyAsLong(id))))
                .toList();
        return new RecordExpiry(
                logTime, expiredAnswerTime, trimmedOutboxOffset, lowered, shortenedStreamIds, allowsRewrites);
    }
}
