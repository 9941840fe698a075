package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.feature.FeatureRequestParser;
import com.nivaro.velocity.processor.feature.FeatureSet;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/** The {@link FeatureCall}s of one shard: it queries their secondary keys while their events commit, and joins both results. */
final class FeatureCalls {
    /** Bounds the values that wait in the calls. It is below the backlog at which a connection drops answers. */
    private static final long MAX_HELD_BYTES = 8 << 20;

    /** The number of calls bounds this much of each, so that calls with large values take no key from others. */
    private static final int UNCOUNTED_CALL_BYTES = 4096;

    private final ShardContext context;
    private final ReplicaLookup replicas;
    private final KeyQueries queries;
    private final FeatureAnswerWriter answerWriter;

    /** The calls that have pending slots, by id. */
    private final Long2ObjectHashMap<FeatureCall> callsById = new Long2ObjectHashMap<>();

    /** The calls that have had a held answer. One that has ended stays until it is the first. */
    private final PriorityQueue<FeatureCall> heldCalls =
            new PriorityQueue<>(Comparator.comparingLong(call -> call.deadlineNanos));

    /** The response frames of the write path since the last poll, one for each of {@link #respondedCalls}. */
    private final ByteWriter responses = new ByteWriter();

    private final List<FeatureCall> respondedCalls = new ArrayList<>();
    private final ByteWriter keyValue = new ByteWriter();
    private final ByteReader frames = new ByteReader();
    private final ByteReader frame = new ByteReader();

    /** Starts at a random number, so that a reply to an earlier run matches no call. */
    private long nextId;

    /** The sum of {@link FeatureCall#chargedBytes}. */
    private long heldBytes;

    FeatureCalls(ShardContext context, ReplicaLookup replicas, long firstId) {
        this.context = context;
        this.replicas = replicas;
        queries = new KeyQueries(context);
        answerWriter = new FeatureAnswerWriter(context);
        nextId = firstId;
    }

    /** See {@link ShardFeatures#beginCall}. */
    Request beginCall(int partition, PartitionState state, Request request, ByteReader append, long arrivalNanos) {
        FeatureRequestParser parser = state.getFeatureParser();
        FeatureSet set = parser.loadRequest(append.getArray(), append.getOffset(), append.getRemaining());
        if (set.isSubstitute() && context.schemas().findNewerSchema(state) != null) {
            throw new VelocityException(
                    ErrorCode.POSITION_NOT_REACHED,
                    "the partition has not applied the latest schema, and lacks the feature set");
        }
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(parser.getAppend().getFeatureTimeoutMillis());
        FeatureCall call = new FeatureCall(
                this,
                nextId++,
                partition,
                set,
                parser.getAppend().hasDecision(),
                request,
                Math.min(arrivalNanos + timeoutNanos, request.deadlineNanos()),
                state.getSchema().getRevision());
        for (int slot = 0; slot < set.getKeyCount(); slot++) {
            keyValue.clear();
            if (set.getKey(slot).isSecondary() && parser.tryWriteKey(set.getKey(slot), keyValue)) {
                queries.addQuery(call, slot, keyValue);
                call.queriedSlots |= 1L << slot;
            }
        }
        call.pendingSlots = call.queriedSlots;
        if (call.pendingSlots != 0) {
            callsById.put(call.id, call);
        }
        return new Request(call, request.id(), request.startNanos(), request.deadlineNanos(), request.sample());
    }

    ByteWriter interceptResponse(FeatureCall call) {
        respondedCalls.add(call);
        return responses;
    }

    /** Frees the values of {@code call}, and makes later replies for it have no effect. */
    void endCall(FeatureCall call) {
        heldBytes -= call.chargedBytes;
        call.chargedBytes = 0;
        call.clearStates();
        if (call.pendingSlots != 0) {
            call.pendingSlots = 0;
            callsById.remove(call.id);
        }
    }

    /** Reads a {@link PeerMessageType#KEY_VALUES}. */
    void receiveValues(ByteReader body) {
        long schemaRevision = body.readVarLong();
        while (body.hasRemaining()) {
            FeatureCall call = callsById.get(body.readLong());
            int slot = body.readVarInt();
            boolean isFinal = body.readBoolean();
            long maxSourceOffset = body.readCounter();
            byte[] content = body.readSizedBytes();
            if (call == null || !call.isPending(slot)) {
                continue;
            }
            // The client cannot decode the values of a schema that this shard has not announced.
            if (content.length > 0
                    && schemaRevision
                            <= Math.max(call.schemaRevision, context.schemas().getRevision())
                    && tryCharge(call, call.getStateBytes() + content.length)) {
                call.addState(slot, content, maxSourceOffset);
            }
            if (isFinal) {
                completeSlot(call, slot);
            }
        }
    }

    /** Reads a {@link PeerMessageType#RETURNED_QUERIES}. */
    void receiveReturnedQueries(ByteReader body) {
        if (queries.trySendQueries(context.readPartition(body), body.readByte(), body)) {
            return;
        }
        while (body.hasRemaining()) {
            KeyQuery query = KeyQuery.read(context, body);
            FeatureCall call = callsById.get(query.callId());
            if (call != null && call.isPending(query.slot())) {
                completeSlot(call, query.slot());
            }
        }
    }

    /** Sends the new queries and the responses that are due, after the replicas have been polled. Returns the next deadline. */
    long poll(long nowNanos) {
        queries.sendMessages();
        if (!respondedCalls.isEmpty()) {
            frames.wrap(responses.getArray(), 0, responses.getSize());
            for (FeatureCall call : respondedCalls) {
                completeResponse(call, nowNanos);
            }
            respondedCalls.clear();
            responses.clear();
        }
        while (!heldCalls.isEmpty()
                && (heldCalls.element().heldAnswer == null || heldCalls.element().deadlineNanos <= nowNanos)) {
            FeatureCall call = heldCalls.remove();
            answerWriter.releaseAnswer(call);
            endCall(call);
        }
        answerWriter.reportResults(nowNanos);
        return heldCalls.isEmpty() ? Instants.NO_DEADLINE : heldCalls.element().deadlineNanos;
    }

    /** Consumes the next of {@link #frames}. */
    private void completeResponse(FeatureCall call, long nowNanos) {
        int start = frames.getOffset();
        FrameType.read(frames.readFrame(frame));
        frame.readVarLong();
        PartitionState state = replicas.findState(call.partition);
        if (frame.readByte() != Responses.STATUS_OK) {
            endCall(call);
            call.session.beginResponse().writeBytes(frames.getArray(), start, frames.getOffset() - start);
        } else if (state == null) {
            // The client's retry gets the values from another replica.
            endCall(call);
            Responses.writeError(
                    call.session.beginResponse(),
                    call.requestId,
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the replica has stopped serving its values");
        } else if (call.pendingSlots != 0
                && nowNanos < call.deadlineNanos
                && heldCalls.size() < context.config().options().maxPendingRequests()) {
            int answerBytes = frame.getRemaining();
            answerWriter.holdAnswer(call, frame, state);
            if (tryCharge(call, call.getStateBytes() + answerBytes)) {
                heldCalls.add(call);
            } else {
                answerWriter.releaseAnswer(call);
                endCall(call);
            }
        } else {
            answerWriter.writeResponse(call, frame, state);
            endCall(call);
        }
    }

    private void completeSlot(FeatureCall call, int slot) {
        call.pendingSlots &= ~(1L << slot);
        if (call.pendingSlots == 0) {
            callsById.remove(call.id);
            if (call.heldAnswer != null) {
                answerWriter.releaseAnswer(call);
                endCall(call);
            }
        }
    }

    /** Returns whether {@code call} may hold {@code byteCount} in total, and then counts them. */
    private boolean tryCharge(FeatureCall call, long byteCount) {
        long addedBytes = byteCount - UNCOUNTED_CALL_BYTES - call.chargedBytes;
        if (addedBytes <= 0) {
            return true;
        }
        if (heldBytes >= MAX_HELD_BYTES) {
            return false;
        }
        heldBytes += addedBytes;
        call.chargedBytes += addedBytes;
        return true;
    }
}
