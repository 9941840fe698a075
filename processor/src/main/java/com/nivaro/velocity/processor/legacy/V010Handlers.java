package com.nivaro.velocity.processor.legacy;

import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.StepGroup;
import com.nivaro.velocity.processor.apply.StreamAppliers;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes the commands of release 0.1.0. None of them starts the digest, which that release computed differently. */
public final class V010Handlers {
    private static final int FLAG_HAS_TIME = 1;
    private static final int FLAG_EXCLUDE_CURRENT = 2;
    private static final int DELIVERY_VERSION = 2;

    private final PartitionComponents components;
    private final StreamAppliers streams;
    private final AppendCommand header = new AppendCommand();
    private final WindowOperation key = new WindowOperation();

    /** For {@link #schemaRevision}. They are created on first use, because most partitions never need them. */
    private final Map<Integer, V010DecisionApplier> decisionsByStream = new HashMap<>();

    private long schemaRevision;

    public V010Handlers(PartitionComponents components, StreamAppliers streams) {
        this.components = components;
        this.streams = streams;
    }

    /** The body is the record key, {@code u8} flags, the absolute {@code var} time if flagged, and the fields. */
    public void applyAppend(ByteReader body, @Nullable AnswerSink sink) {
        int start = body.getOffset();
        streams.getEventApplier(readEventHeader(body)).applyEvent(start, key, header, body, sink);
    }

    public void applyGuardedAppend(ByteReader body, @Nullable AnswerSink sink) {
        DecisionBody decision = DecisionBody.decode(body.readSizedBytes());
        V010DecisionApplier applier = getDecisionApplier(decision.streamId());
        applier.loadState(decision, body);
        int start = body.getOffset();
        readEventHeader(body);
        applier.applyGuard(decision, start, key, header, body, sink);
    }

    public void applyDecision(ByteReader body, @Nullable AnswerSink sink) {
        DecisionBody decision = DecisionBody.decode(body.readSizedBytes());
        AnswerSink.writeOutcomeAnswer(
                sink, getDecisionApplier(decision.streamId()).applyDecision(decision, body), false);
    }

    /** The body is one run, whose deltas have absolute times. */
    public void scheduleDelivery(ByteReader body, StepGroup group) {
        group.addRuns(V010Handlers::readRun, body, 0);
    }

    private static DeltaRun readRun(DeltaRun view, ByteReader body) {
        int source = FormatVersions.readVersion(body, DELIVERY_VERSION, "delta batch")
                .readVarInt();
        // The destination and the schema version.
        body.readVarLong();
        body.readVarLong();
        long previousSequence = body.readVarLong();
        long firstSequence = body.readVarLong();
        int deltaCount = body.readVarInt();
        long sourceOffset = body.readVarLong();
        return view.wrapRun(source, previousSequence, firstSequence + deltaCount - 1, deltaCount, sourceOffset, body);
    }

    /** Loads {@link #key} and {@link #header}, advances {@code body} to the fields, and returns the stream. */
    private int readEventHeader(ByteReader body) {
        int streamId = components.windows().decodePrimaryKey(body, key);
        int flags = body.readByte();
        long sentTime = (flags & FLAG_HAS_TIME) == 0 ? AppendCommand.NO_TIME : body.readVarLong();
        header.setHeader(
                sentTime,
                (flags & FLAG_EXCLUDE_CURRENT) != 0,
                components.progress().getLogTime());
        return streamId;
    }

    private V010DecisionApplier getDecisionApplier(int streamId) {
        Schema schema = components.getSchema();
        if (schemaRevision != schema.getRevision()) {
            schemaRevision = schema.getRevision();
            decisionsByStream.clear();
        }
        return decisionsByStream.computeIfAbsent(
                streamId,
                _ -> new V010DecisionApplier(
                        schema.getStreams().get(streamId), components, streams.getEventApplier(streamId)));
    }
}
