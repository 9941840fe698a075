package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordPurge;

/** Computes the {@link RecordExpiry} of a checkpoint, once when it begins. */
public final class EventExpiry {
    private EventExpiry() {}

    public static RecordExpiry create(PartitionComponents components, RecordPurge purge) {
        ApplyProgress progress = components.progress();
        RetentionHorizon horizon = progress.getHorizon();
        long logTime = progress.getLogTime();
        return new RecordExpiry(
                logTime,
                horizon.getTime(logTime) - RecordExpiry.ANSWER_RETENTION_MILLIS,
                components.outbox().getTrimmedOffset(progress.getOffset()),
                components.getSchema().getStreams().stream()
                        .map(stream -> components
                                .windows()
                                .createExpiry(
                                        stream,
                                        horizon.isExpiryFinal(stream)
                                                ? horizon.getExpiredTime(stream, logTime)
                                                : Long.MIN_VALUE,
                                        logTime))
                        .toList(),
                horizon.takeShortenedStreamIds(),
                components.windows().getRules().isActive(),
                purge);
    }
}
