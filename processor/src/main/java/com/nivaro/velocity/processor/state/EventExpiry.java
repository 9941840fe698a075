package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expires the events of streams that have a retention, and {@link FirstAnswers}. Bindings, outcomes and key state never expire. */
public record EventExpiry(List<StreamDefinition> streams, long logTime, boolean isRetentionShortened)
        implements RecordExpiry {
    public static RecordExpiry create(Schema schema, ApplyProgress progress) {
        RetentionHorizon horizon = progress.getHorizon();
        return new EventExpiry(
                schema.hasRetention() ? schema.getStreams() : List.of(),
                horizon.getTime(progress.getLogTime()),
                horizon.takeShortening());
    }

    @Override
    public boolean isExpired(byte[] key, byte[] value) {
        StreamDefinition stream = findExpiringStream(key);
        return (stream != null && stream.isExpired(getEventTime(key, value), logTime))
                || (RecordKeys.isAnswerKey(key)
                        && FirstAnswers.Stored.decode(value).isExpired(logTime));
    }

    /** A purge copies every live record, so it waits for half a retention, when a third of a steady stream has expired. */
    @Override
    public long getPurgeTime(byte[] key, byte[] value) {
        StreamDefinition stream = findExpiringStream(key);
        long purgeTime = stream == null ? NEVER : getEventTime(key, value) + stream.retentionMillis() * 3 / 2;
        return RecordKeys.isAnswerKey(key)
                ? Math.min(purgeTime, FirstAnswers.Stored.decode(value).asOf() + FirstAnswers.PURGE_DELAY_MILLIS)
                : purgeTime;
    }

    /** Returns the event time with which the record expires. */
    private static long getEventTime(byte[] key, byte[] value) {
        return RecordKeys.isAnswerKey(key)
                ? FirstAnswers.Stored.decode(value).eventTime()
                : EventRecord.decode(value).conflictTime();
    }

    private @Nullable StreamDefinition findExpiringStream(byte[] key) {
        if (streams.isEmpty() || !(RecordKeys.isEventKey(key) || RecordKeys.isAnswerKey(key))) {
            return null;
        }
        StreamDefinition stream = streams.get(RecordKeys.readStreamId(new ByteReader(key)));
        return stream.hasRetention() ? stream : null;
    }
}
