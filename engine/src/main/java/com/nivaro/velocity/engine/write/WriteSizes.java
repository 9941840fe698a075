package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.HashAggregates;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates from the schema the bytes that a write will load and answer with. */
final class WriteSizes {
    private static final int MAX_AGGREGATE_COUNT = Long.SIZE;

    /** The outcome's own record and that of the feed. */
    private static final int OUTCOME_COPY_COUNT = 2;

    /** An id and the largest number. */
    private static final long FIELD_BYTES = 13;

    private final PartitionState state;
    private final ByteReader keyReader = new ByteReader();
    private @Nullable Schema schema;
    private long[] answerBytesByStream = {};
    private long[] featureAnswerBytesByStream = {};
    private long[] defaultBytesByStream = {};

    WriteSizes(PartitionState state) {
        this.state = state;
    }

    /** Returns the estimate for the unread record of {@code key}. A first answer may be of any earlier version. */
    long estimateRecordBytes(byte[] key) {
        if (!RecordKeys.isAnswerKey(key)) {
            return RecordBudget.ESTIMATED_RECORD_BYTES;
        }
        KeyDefinition primaryKey =
                state.getSchema().getStreams().get(readStreamId(key)).getPrimaryKey();
        return (long) Math.min(primaryKey.aggregateNames().size(), MAX_AGGREGATE_COUNT) * Limits.MAX_EVENT_BYTES;
    }

    /** Returns an upper bound of the strings among the aggregates in the answer to {@code write}, and of its outcome's defaults. */
    long estimateAnswerBytes(PendingWrite write) {
        if (schema == null || schema.getRevision() != state.getSchema().getRevision()) {
            schema = state.getSchema();
            answerBytesByStream = schema.getStreams().stream()
                    .mapToLong(stream -> computeTextBytes(stream.getPrimaryKey()))
                    .toArray();
            featureAnswerBytesByStream = schema.getStreams().stream()
                    .mapToLong(stream -> stream.keys().stream()
                            .filter(key -> !key.isSecondary())
                            .mapToLong(WriteSizes::computeTextBytes)
                            .sum())
                    .toArray();
            defaultBytesByStream = schema.getStreams().stream()
                    .mapToLong(WriteSizes::computeDefaultBytes)
                    .toArray();
        }
        boolean isAppend = write.keys.length > 0 && RecordKeys.isEventKey(write.keys[0]);
        int outcomeStreamId = write.prepared.getOutcomeStreamId();
        long[] bytesByStream = write.prepared.hasFeatures() ? featureAnswerBytesByStream : answerBytesByStream;
        return (isAppend ? bytesByStream[readStreamId(write.keys[0])] : 0)
                + (outcomeStreamId == PreparedWrite.NO_OUTCOME
                        ? 0
                        : OUTCOME_COPY_COUNT * defaultBytesByStream[outcomeStreamId]);
    }

    private static long computeTextBytes(KeyDefinition key) {
        return key.aggregates().stream().filter(HashAggregates::returnsText).count() * Limits.MAX_EVENT_BYTES;
    }

    private static long computeDefaultBytes(StreamDefinition stream) {
        return sumDefaultBytes(stream.stateFields().stream())
                + sumDefaultBytes(stream.fields().stream().filter(FieldDefinition::mutable))
                + stream.decisions().stream()
                        .mapToLong(decision -> sumDefaultBytes(decision.parameters().stream()))
                        .max()
                        .orElse(0);
    }

    private static long sumDefaultBytes(Stream<FieldDefinition> fields) {
        return fields.filter(FieldDefinition::hasDefault)
                .mapToLong(field -> FIELD_BYTES + (field.defaultText() == null ? 0 : field.defaultText().length))
                .sum();
    }

    private int readStreamId(byte[] key) {
        return RecordKeys.readStreamId(keyReader.wrap(key, 0, key.length));
    }
}
