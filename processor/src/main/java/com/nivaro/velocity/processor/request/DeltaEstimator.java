package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.DeltaSizes;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import java.util.List;

/** Bounds the deltas that a write produces under one revision of the schema, so that admission can count them. */
public final class DeltaEstimator {
    private final List<DeltaSizes> sizesByStream;

    public DeltaEstimator(Schema schema) {
        sizesByStream = schema.getStreams().stream()
                .map(stream -> DeltaSizes.create(schema, stream))
                .toList();
    }

    /** A correction has the operands from before and after the update, of an event that has not been read yet. */
    public long estimateBytes(PreparedWrite write) {
        return switch (write) {
            case PreparedAppend append ->
                sizesByStream
                        .get(append.stream().id())
                        .estimateBytes(append.recordKey().length + append.fields().length);
            case PreparedGuardedAppend guarded -> estimateBytes(guarded.append());
            case PreparedDecision decision
            when decision.body().hasEvent() ->
                2 * sizesByStream.get(decision.stream().id()).estimateBytes(Limits.MAX_EVENT_BYTES);
            default -> 0;
        };
    }
}
