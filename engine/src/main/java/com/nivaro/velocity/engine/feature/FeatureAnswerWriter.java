package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.FeatureAnswer;
import com.nivaro.velocity.protocol.frame.Responses;

/** Writes the response to a {@link FeatureCall} whose event is durable: its {@link FeatureAnswer}, and the append's own answer. */
final class FeatureAnswerWriter {
    /** The log time of a first answer is from another reading of cluster time, which can have been 100 ms ahead. This
     * node's reading falls behind while it gets no new sample. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 100 + ClusterClock.MAX_SAMPLE_AGE_MILLIS;

    private final ShardContext context;
    private final ReplicaLookup replicas;
    private final ByteReader head = new ByteReader();

    FeatureAnswerWriter(ShardContext context, ReplicaLookup replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** The append's own answer is {@code length} bytes of {@code array}, from {@code offset}. */
    void writeResponse(FeatureCall call, byte[] array, int offset, int length) {
        head.wrap(array, offset, length);
        boolean isRetry;
        Position event;
        if (call.hasDecision) {
            isRetry = head.readBoolean();
            event = Position.read(head, call.partition);
        } else {
            AppendAnswer answer = AppendAnswer.read(head, call.partition);
            Position original = answer.originalPosition();
            isRetry = original != null;
            event = original == null ? answer.position() : original;
        }

        PartitionState state = replicas.findState(call.partition);
        RecentValues ownValues =
                state != null && state.getRecentValues().tryOpenEvent(event.offset(), state.getLogTime())
                        ? state.getRecentValues()
                        : null;
        ByteWriter response = call.session.beginResponse();
        int prefixOffset = Responses.beginAnswer(response, call.requestId);
        response.writeVarLong(call.set.getKeyCount());
        for (int slot = 0; slot < call.set.getKeyCount(); slot++) {
            KeyDefinition key = call.set.getKey(slot);
            response.writeVarLong(key.index());
            byte[] secondaryState = key.isSecondary() ? call.findStateBefore(slot, event.offset()) : null;
            if (secondaryState != null) {
                response.writeSizedBytes(secondaryState);
            } else if (ownValues != null && ownValues.hasKey(key.index())) {
                writeOwnKey(ownValues, key.index(), event, isRetry, response);
            } else {
                response.writeVarLong(0);
            }
        }
        response.writeBytes(array, offset, length).endLengthPrefix(prefixOffset);
    }

    /** The values of a retry lack what has been acknowledged since its first answer. */
    private void writeOwnKey(RecentValues values, int keyIndex, Position event, boolean isRetry, ByteWriter response) {
        long asOf = values.getAsOf();
        long stalenessMillis = isRetry ? measureAgeMillis(asOf) : 0;
        int prefixOffset = SizePrefix.beginContent(response);
        FeatureAnswer.writeKeyHeader(
                response, event.partition(), event.epoch(), event.offset() - 1, asOf, stalenessMillis);
        values.writeValues(keyIndex, response);
        SizePrefix.endContent(response, prefixOffset);
    }

    /** Without a reliable cluster time, the values promise nothing since time 0. */
    private long measureAgeMillis(long asOf) {
        ClusterClock clock = context.clock();
        return clock.isKnown() && clock.findProblem(asOf) == null
                ? Math.max(0, clock.getTimeMillis() - asOf) + MAX_CLOCK_ERROR_MILLIS
                : asOf;
    }
}
