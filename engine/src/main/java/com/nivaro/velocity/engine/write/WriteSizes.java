package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.HashAggregates;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Estimates from the schema the bytes that a write will load and answer with. */
final class WriteSizes {
    private static final int MAX_AGGREGATE_COUNT = Long.SIZE;

    private final PartitionState state;
    private final ByteReader keyReader = new ByteReader();
    private @Nullable Schema schema;
    private long[] answerBytesByStream = {};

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

    /** Returns an upper bound of the strings among the aggregates in the answer to {@code write}. */
    long estimateAnswerBytes(PendingWrite write) {
        if (write.keys.length == 0 || !RecordKeys.isEventKey(write.keys[0])) {
            return 0;
        }
        if (schema == null || schema.getRevision() != state.getSchema().getRevision()) {
            schema = state.getSchema();
            answerBytesByStream = schema.getStreams().stream()
                    .mapToLong(stream -> stream.getPrimaryKey().aggregates().stream()
                                    .filter(HashAggregates::returnsText)
                                    .count()
                            * Limits.MAX_EVENT_BYTES)
                    .toArray();
        }
        return answerBytesByStream[readStreamId(write.keys[0])];
    }

    private int readStreamId(byte[] key) {
        return RecordKeys.readStreamId(keyReader.wrap(key, 0, key.length));
    }
}
