package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.KeyQueryResult;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.feature.FeatureSet;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An append with a feature set, on the shard that has received it. It takes the place of the client's session, so the
 * write path handles the append like any other, and its response is held until the secondary keys are there.
 */
final class FeatureCall implements ClientSession {
    /**
     * A state of a key.
     *
     * @param content the key as it is in a {@link FeatureAnswer}
     * @param maxSourceOffset it reflects no event of the call's partition after this offset
     * @param earlier the state of the previous reply, if there was one
     */
    private record KeyState(
            byte[] content, long maxSourceOffset, @Nullable KeyState earlier) {}

    final long id;
    final int partition;
    final FeatureSet set;
    final boolean hasDecision;

    /** When the answer stops waiting for secondary keys. */
    final long deadlineNanos;

    /** The revision of the schema that the client is known to have. */
    final long schemaRevision;

    final long requestId;
    final ClientSession session;

    /** A bit for each slot that has had a query. */
    long queriedSlots;

    /** Those of {@link #queriedSlots} that have had no final reply. */
    long pendingSlots;

    /** The body of the append's own answer while that waits, and otherwise null. */
    byte @Nullable [] heldAnswer;

    /** What it counts against the shard's bound of held values. */
    long chargedBytes;

    private final FeatureCalls calls;
    private final @Nullable KeyState[] statesBySlot;
    private long stateBytes;

    FeatureCall(
            FeatureCalls calls,
            long id,
            int partition,
            FeatureSet set,
            boolean hasDecision,
            Request request,
            long deadlineNanos,
            long schemaRevision) {
        this.calls = calls;
        this.id = id;
        this.partition = partition;
        this.set = set;
        this.hasDecision = hasDecision;
        this.deadlineNanos = deadlineNanos;
        this.schemaRevision = schemaRevision;
        requestId = request.id();
        session = request.session();
        statesBySlot = new KeyState[set.getKeyCount()];
    }

    boolean isPending(int slot) {
        return slot < statesBySlot.length && (pendingSlots & 1L << slot) != 0;
    }

    void addState(int slot, byte[] content, long maxSourceOffset) {
        statesBySlot[slot] = new KeyState(content, maxSourceOffset, statesBySlot[slot]);
        stateBytes += content.length;
    }

    long getStateBytes() {
        return stateBytes;
    }

    void clearStates() {
        Arrays.fill(statesBySlot, null);
        stateBytes = 0;
    }

    /** Returns the last state of a key that is from before the event at {@code eventOffset}, or null. */
    byte @Nullable [] findStateBefore(int slot, long eventOffset) {
        KeyState state = statesBySlot[slot];
        while (state != null && state.maxSourceOffset >= eventOffset) {
            state = state.earlier;
        }
        return state == null ? null : state.content;
    }

    /** Returns why {@link #findStateBefore} has no state of a queried key. */
    KeyQueryResult explainMissingKey(int slot) {
        if (statesBySlot[slot] != null) {
            return KeyQueryResult.OVERTAKEN;
        }
        return isPending(slot) ? KeyQueryResult.TIMEOUT : KeyQueryResult.UNAVAILABLE;
    }

    @Override
    public ByteWriter beginResponse() {
        return calls.interceptResponse(this);
    }

    @Override
    public ClientSession getConnection() {
        return session;
    }

    @Override
    public boolean isClosed() {
        return session.isClosed();
    }

    @Override
    public boolean isBacklogged() {
        return session.isBacklogged();
    }

    @Override
    public void abandonRequest() {
        calls.endCall(this);
        session.abandonRequest();
    }
}
