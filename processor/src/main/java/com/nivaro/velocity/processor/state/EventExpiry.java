package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.RecordExpiry;

/** Computes the {@link RecordExpiry} of a checkpoint. */
public final class EventExpiry {
    private EventExpiry() {}

    public static RecordExpiry create(PartitionComponents components) {
        ApplyProgress progress = components.progress();
        long horizonTime = progress.getHorizon().getTime(progress.getLogTime());
        return new RecordExpiry(
                progress.getLogTime(),
                horizonTime - RecordExpiry.ANSWER_RETENTION_MILLIS,
                components.outbox().getTrimmedOffset(progress.getOffset()),
                components.getSchema().getStreams().stream()
                        .map(stream -> stream.hasRetention()
                                ? new RecordExpiry.Stream(
                                        stream.retentionMillis(), horizonTime - stream.retentionMillis())
                                : new RecordExpiry.Stream(Long.MAX_VALUE, Long.MIN_VALUE))
                        .toList());
    }
}
