package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.KeyQueryResult;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.FeatureAnswer;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes the response to a {@link FeatureCall} whose event is durable: its {@link FeatureAnswer}, and the append's own answer. */
final class FeatureAnswerWriter {
    /** The log time of a first answer is from another reading of cluster time, which can have been 100 ms ahead. This
     * node's reading falls behind while it gets no new sample. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 100 + ClusterClock.MAX_SAMPLE_AGE_MILLIS;

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final List<KeyQueryResult> RESULTS = List.of(KeyQueryResult.values());

    private final ShardContext context;
    private final long[] keyCountsByResult = new long[RESULTS.size()];
    private final ByteReader head = new ByteReader();
    private final ByteWriter heldKey = new ByteWriter();

    private long nextReportNanos = Long.MIN_VALUE;

    // Of the answer that was last read.
    private Position event = new Position(0, 0, 0);
    private boolean isRetry;

    FeatureAnswerWriter(ShardContext context) {
        this.context = context;
    }

    /** Responds at once. {@code answer} is the append's own, and {@code state} is that of its partition. */
    void writeResponse(FeatureCall call, ByteReader answer, PartitionState state) {
        readEvent(call, answer);
        writeFrame(call, answer, findOwnValues(state));
    }

    /** Copies the answer and the primary and local keys to {@code call}, because the replica can be gone when the wait ends. */
    void holdAnswer(FeatureCall call, ByteReader answer, PartitionState state) {
        readEvent(call, answer);
        RecentValues ownValues = findOwnValues(state);
        for (int slot = 0; ownValues != null && slot < call.set.getKeyCount(); slot++) {
            int keyIndex = call.set.getKey(slot).index();
            if (ownValues.hasKey(keyIndex)) {
                heldKey.clear();
                writeOwnKey(ownValues, keyIndex, heldKey);
                call.addState(slot, heldKey.toByteArray(), event.offset() - 1);
            }
        }
        call.heldAnswer = answer.readBytes(answer.getRemaining());
    }

    /** Responds with the answer that {@code call} holds, if there is one. */
    void releaseAnswer(FeatureCall call) {
        if (call.heldAnswer != null) {
            ByteReader answer = new ByteReader(call.heldAnswer);
            call.heldAnswer = null;
            readEvent(call, answer);
            writeFrame(call, answer, null);
        }
    }

    /** Passes the counts of secondary keys to the observer, if that is due. An idle shard polls often enough. */
    void reportResults(long nowNanos) {
        if (nowNanos < nextReportNanos) {
            return;
        }
        nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
        for (int index = 0; index < keyCountsByResult.length; index++) {
            if (keyCountsByResult[index] > 0) {
                context.host().getObserver().addKeyQueries(RESULTS.get(index), keyCountsByResult[index]);
                keyCountsByResult[index] = 0;
            }
        }
    }

    private void readEvent(FeatureCall call, ByteReader answer) {
        head.wrap(answer.getArray(), answer.getOffset(), answer.getRemaining());
        if (call.hasDecision) {
            isRetry = head.readBoolean();
            event = Position.read(head, call.partition);
        } else {
            AppendAnswer append = AppendAnswer.read(head, call.partition);
            Position original = append.originalPosition();
            isRetry = original != null;
            event = original == null ? append.position() : original;
        }
    }

    private @Nullable RecentValues findOwnValues(PartitionState state) {
        RecentValues values = state.getRecentValues();
        return values.tryOpenEvent(event.offset(), state.getLogTime()) ? values : null;
    }

    private void writeFrame(FeatureCall call, ByteReader answer, @Nullable RecentValues ownValues) {
        ByteWriter response = call.session.beginResponse();
        int framePrefixOffset = Responses.beginAnswer(response, call.requestId);
        response.writeVarLong(call.set.getKeyCount());
        for (int slot = 0; slot < call.set.getKeyCount(); slot++) {
            int keyIndex = call.set.getKey(slot).index();
            int prefixOffset = SizePrefix.beginContent(response.writeVarLong(keyIndex));
            byte[] content = call.findStateBefore(slot, event.offset());
            if ((call.queriedSlots & 1L << slot) != 0) {
                KeyQueryResult result = content == null ? call.explainMissingKey(slot) : KeyQueryResult.PRESENT;
                keyCountsByResult[RESULTS.indexOf(result)]++;
            }
            if (content != null) {
                response.writeBytes(content);
            } else if (ownValues != null && ownValues.hasKey(keyIndex)) {
                writeOwnKey(ownValues, keyIndex, response);
            }
            SizePrefix.endContent(response, prefixOffset);
        }
        response.writeBytes(answer.getArray(), answer.getOffset(), answer.getRemaining())
                .endLengthPrefix(framePrefixOffset);
    }

    /** The values of a retry lack what has been acknowledged since its first answer. */
    private void writeOwnKey(RecentValues values, int keyIndex, ByteWriter output) {
        long asOf = values.getAsOf();
        FeatureAnswer.writeKeyHeader(
                output,
                event.partition(),
                event.epoch(),
                event.offset() - 1,
                asOf,
                isRetry ? measureAgeMillis(asOf) : 0);
        values.writeValues(keyIndex, output);
    }

    /** Without a reliable cluster time, the values promise nothing since time 0. */
    private long measureAgeMillis(long asOf) {
        ClusterClock clock = context.clock();
        return clock.isKnown() && clock.findProblem(asOf) == null
                ? Math.max(0, clock.getTimeMillis() - asOf) + MAX_CLOCK_ERROR_MILLIS
                : asOf;
    }
}
