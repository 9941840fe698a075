package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionInput;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What decisions with {@code durability: archive} wait for, and which of them a restore has left intact. See {@code docs/internals/archive.md}. */
public final class ArchivedDecisions {
    /** By stream and then by offset, the number in the feed of each outcome that the archive lacks. No inner map is empty. */
    private final Map<Integer, NavigableMap<Long, Long>> waitingByStream = new TreeMap<>();

    /** The inputs that were protected before the changes of the schema that the archive lacks. The last of those is at {@link #schemaOffset}. */
    private final Set<DecisionInput> formerInputs = new HashSet<>();

    private long schemaOffset;

    /** The inputs that were protected throughout the lost interval of a restore that is not accepted yet. */
    private final Set<DecisionInput> restoredInputs = new HashSet<>();

    /** Whether the archive has shown that this restore has its latest cut. */
    private boolean isResumed;

    public void addOutcome(int streamId, long offset, long feedNumber) {
        waitingByStream.computeIfAbsent(streamId, _ -> new TreeMap<>()).put(offset, feedNumber);
    }

    public boolean isWaiting(long offset) {
        return waitingByStream.values().stream().anyMatch(waiting -> waiting.containsKey(offset));
    }

    /** Returns a copy of the offsets of a stream's outcomes that {@linkplain #isWaiting wait}, which no read may show. */
    public Set<Long> listWaitingOffsets(int streamId) {
        return Set.copyOf(waitingByStream
                .getOrDefault(streamId, Collections.emptyNavigableMap())
                .keySet());
    }

    public int getWaitingCount() {
        return waitingByStream.values().stream().mapToInt(Map::size).sum();
    }

    /** Returns whether an outcome or a change of the schema waits for a cut. */
    public boolean needsCut() {
        return !waitingByStream.isEmpty() || !formerInputs.isEmpty();
    }

    /** Returns how many of a stream's {@code count} outcomes precede the first that waits. */
    public long countVisibleOutcomes(int streamId, long count) {
        NavigableMap<Long, Long> waiting = waitingByStream.get(streamId);
        return waiting == null ? count : waiting.firstEntry().getValue();
    }

    /** Ends the wait of everything through {@code offset}. */
    public void confirmOffset(long offset) {
        waitingByStream
                .values()
                .forEach(waiting -> waiting.headMap(offset, true).clear());
        waitingByStream.values().removeIf(Map::isEmpty);
        if (offset >= schemaOffset) {
            forgetSchemaChanges();
        }
    }

    /** Until the archive has this change, a restore would still rely on the declarations of {@code previous}. */
    public void recordSchemaChange(List<StreamDefinition> previous, long offset) {
        formerInputs.addAll(DecisionInput.listProtected(previous));
        schemaOffset = formerInputs.isEmpty() ? 0 : offset;
    }

    public void forgetSchemaChanges() {
        formerInputs.clear();
        schemaOffset = 0;
    }

    /**
     * Returns whether a decision that is not archived would change what a restore takes for protected, or what a formerly
     * protected decision has come to depend on. The restored schema would decide without it.
     */
    public boolean changesFormerInput(StreamDefinition stream, int decisionIndex) {
        if (formerInputs.isEmpty()) {
            return false;
        }
        Set<DecisionInput> changed = DecisionInput.listChanged(stream, decisionIndex);
        boolean isGuard = stream.decisions().get(decisionIndex).target() == DecisionTarget.APPEND;
        return !Collections.disjoint(formerInputs, changed)
                || IntStream.range(0, stream.decisions().size())
                        .filter(index -> formerInputs.contains(
                                new DecisionInput(stream.id(), DecisionInput.Kind.OUTCOMES, index)))
                        .anyMatch(index -> !Collections.disjoint(DecisionInput.listRead(stream, index), changed)
                                || (!isGuard
                                        && hasUnknownInputs(stream.decisions().get(index))));
    }

    /** Any decision may replace a dropped one, or update a field that an aggregate counts. */
    private static boolean hasUnknownInputs(DecisionDefinition decision) {
        return decision.isDropped()
                || !decision.listMembers(Member.Variable.AGGREGATES).isEmpty();
    }

    /** {@code hasEarlierLoss} tells whether the restored state itself waited for an operator, whose lost interval then counts too. */
    public void applyRestore(List<StreamDefinition> streams, boolean hasEarlierLoss) {
        Set<DecisionInput> inputs = new HashSet<>(DecisionInput.listProtected(streams));
        if (hasEarlierLoss) {
            inputs.retainAll(isResumed ? restoredInputs : Set.of());
        }
        forgetRestore();
        restoredInputs.addAll(inputs);
        confirmOffset(Long.MAX_VALUE);
    }

    public void resumeDecisions() {
        isResumed = !restoredInputs.isEmpty();
    }

    /** Follows an operator's acceptance, or a further loss. */
    public void forgetRestore() {
        restoredInputs.clear();
        isResumed = false;
    }

    /** Returns whether a decision needs no acceptance of the restore. */
    public boolean isResumed(StreamDefinition stream, int decisionIndex) {
        return isResumed
                && DecisionInput.isProtected(stream, decisionIndex)
                && restoredInputs.containsAll(DecisionInput.listRead(stream, decisionIndex));
    }

    public boolean hasResumedDecisions() {
        return isResumed;
    }

    void writeCheckpoint(ByteWriter section) {
        if (!needsCut() && restoredInputs.isEmpty()) {
            return;
        }
        section.writeVarLong(getWaitingCount());
        waitingByStream.forEach((streamId, waiting) -> waiting.forEach((offset, feedNumber) ->
                section.writeVarLong(streamId).writeVarLong(offset).writeVarLong(feedNumber)));
        DecisionInput.writeInputs(formerInputs, section.writeVarLong(schemaOffset));
        DecisionInput.writeInputs(restoredInputs, section.writeBoolean(isResumed));
    }

    void restoreCheckpoint(ByteReader section) {
        for (int count = section.readCount(); count > 0; count--) {
            addOutcome(section.readVarInt(), section.readCounter(), section.readCounter());
        }
        schemaOffset = section.readCounter();
        formerInputs.addAll(DecisionInput.readInputs(section));
        isResumed = section.readBoolean();
        restoredInputs.addAll(DecisionInput.readInputs(section));
    }
}
