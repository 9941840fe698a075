package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The writers and readers of {@link PeerMessageType#SOURCE_PROOF_REQUEST} and {@link PeerMessageType#SOURCE_PROOF}. */
final class SourceProofMessages {
    static final long NOT_SUBSCRIBED = -1;

    /** If a destination lags by more deltas than this, all its reads wait for the earlier ones. */
    private static final int MAX_KEY_FINGERPRINTS = 128;

    private static final int VALUES_PER_DESTINATION = 3;

    private SourceProofMessages() {}

    /** {@code progress} holds the partition, the delivered sequence and the logged sequence of each destination. */
    record Request(long incarnation, long round, long[] progress) {
        int getDestinationCount() {
            return progress.length / VALUES_PER_DESTINATION;
        }

        int getDestination(int index) {
            return (int) progress[index * VALUES_PER_DESTINATION];
        }

        long getDeliveredSequence(int index) {
            return progress[index * VALUES_PER_DESTINATION + 1];
        }

        /** Returns {@link #NOT_SUBSCRIBED} unless the sender owns the destination. */
        long getLoggedSequence(int index) {
            return progress[index * VALUES_PER_DESTINATION + 2];
        }
    }

    /** The part of a proof that precedes its destinations. */
    record ProofHeader(long incarnation, long round, int source, long sourceOffset) {}

    static void writeRequest(
            ByteWriter body, long incarnation, long round, int source, List<? extends DeltaDestination> destinations) {
        body.writeLong(incarnation).writeLong(round).writeList(destinations, (destination, writer) -> {
            DeltaReceiver receiver = destination.findDeltaReceiver();
            writer.writeVarLong(destination.getPartition())
                    .writeVarLong(destination.getDeliveredSequence(source))
                    .writeBoolean(receiver != null);
            if (receiver != null) {
                writer.writeVarLong(receiver.reportLoggedSequence(source));
            }
        });
    }

    static Request readRequest(ShardContext context, ByteReader body) {
        long incarnation = body.readLong();
        long round = body.readLong();
        long[] progress = new long[body.readCount() * VALUES_PER_DESTINATION];
        if (progress.length == 0) {
            throw new MalformedDataException("a source proof request names no destination");
        }
        for (int index = 0; index < progress.length; index += VALUES_PER_DESTINATION) {
            progress[index] = context.readPartition(body);
            progress[index + 1] = body.readVarLong();
            progress[index + 2] = body.readBoolean() ? body.readVarLong() : NOT_SUBSCRIBED;
        }
        return new Request(incarnation, round, progress);
    }

    static void writeProof(ByteWriter body, Request request, int source, PartitionState state) {
        body.writeLong(request.incarnation()).writeLong(request.round());
        body.writeVarLong(source).writeVarLong(state.getOffset());
        for (int index = 0; index < request.getDestinationCount(); index++) {
            int destination = request.getDestination(index);
            body.writeVarLong(destination).writeVarLong(state.getLastDeltaSequence(destination));
            body.writeVarLong(state.getTrimmedSequence(destination));
            state.writeKeyFingerprints(destination, request.getDeliveredSequence(index), MAX_KEY_FINGERPRINTS, body);
        }
    }

    static ProofHeader readProofHeader(ShardContext context, ByteReader body) {
        return new ProofHeader(body.readLong(), body.readLong(), context.readPartition(body), body.readVarLong());
    }

    /** Reads the rest of a proof, and passes each part to its destination if {@code destinations} has it. */
    static void deliverProof(
            ShardContext context,
            ProofHeader header,
            ByteReader body,
            IntFunction<@Nullable DeltaDestination> destinations,
            long nowNanos) {
        while (body.hasRemaining()) {
            DeltaDestination destination = destinations.apply(context.readPartition(body));
            long lastSequence = body.readVarLong();
            long trimmedSequence = body.readVarLong();
            byte[] keyFingerprints = body.readSizedBytes();
            if (destination != null) {
                SourceProof proof =
                        new SourceProof(header.round(), header.sourceOffset(), lastSequence, keyFingerprints);
                destination.receiveProof(header.source(), proof, trimmedSequence, nowNanos);
            }
        }
    }
}
