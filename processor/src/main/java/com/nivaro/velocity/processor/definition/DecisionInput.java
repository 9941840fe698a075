package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Something that decisions change, and on which the result of a decision depends. Ids are the same in every version of a schema.
 *
 * @param id that of the mutable field, the state field or the decision
 */
public record DecisionInput(int streamId, Kind kind, int id) {
    /** The ordinal is stored. */
    public enum Kind {
        EVENT_FIELD,
        STATE_FIELD,
        /** The outcomes of a decision, which its retries replay. */
        OUTCOMES
    }

    /**
     * Returns whether a decision can lose none of its inputs with the cluster: it is archived, and so is every decision that changes
     * one. Appends change aggregates and are never archived, so it must read none.
     */
    public static boolean isProtected(StreamDefinition stream, int decisionIndex) {
        DecisionDefinition decision = stream.decisions().get(decisionIndex);
        if (!decision.isArchived()
                || !decision.listMembers(Member.Variable.AGGREGATES).isEmpty()) {
            return false;
        }
        Set<DecisionInput> inputs = listRead(stream, decisionIndex);
        for (int index = 0; index < stream.decisions().size(); index++) {
            if (!stream.decisions().get(index).isArchived()
                    && !Collections.disjoint(inputs, listChanged(stream, index))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the inputs of all decisions that are {@linkplain #isProtected protected}. */
    public static Set<DecisionInput> listProtected(List<StreamDefinition> streams) {
        return streams.stream()
                .flatMap(stream -> IntStream.range(0, stream.decisions().size())
                        .filter(index -> isProtected(stream, index))
                        .mapToObj(index -> listRead(stream, index)))
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    public static Set<DecisionInput> listRead(StreamDefinition stream, int decisionIndex) {
        DecisionDefinition decision = stream.decisions().get(decisionIndex);
        return collectInputs(
                stream,
                decisionIndex,
                decision.listMembers(Member.Variable.EVENT).stream()
                        .map(Member::id)
                        .filter(id -> id >= 0 && stream.fields().get(id).mutable()),
                decision.listMembers(Member.Variable.STATE).stream().map(Member::id));
    }

    public static Set<DecisionInput> listChanged(StreamDefinition stream, int decisionIndex) {
        DecisionDefinition decision = stream.decisions().get(decisionIndex);
        return collectInputs(
                stream,
                decisionIndex,
                Stream.concat(decision.eventUpdates().keySet().stream(), decision.declineUpdates().keySet().stream()),
                decision.stateUpdates().keySet().stream());
    }

    public static List<DecisionInput> readInputs(ByteReader reader) {
        return reader.readList(
                _ -> new DecisionInput(reader.readVarInt(), reader.readEnum(Kind.class), reader.readVarInt()));
    }

    /** Sorts them, so that all replicas write the same bytes. */
    public static void writeInputs(Set<DecisionInput> inputs, ByteWriter writer) {
        writer.writeList(
                inputs.stream()
                        .sorted(Comparator.comparingInt(DecisionInput::streamId)
                                .thenComparing(DecisionInput::kind)
                                .thenComparingInt(DecisionInput::id))
                        .toList(),
                (input, _) -> writer.writeVarLong(input.streamId)
                        .writeEnum(input.kind)
                        .writeVarLong(input.id));
    }

    private static Set<DecisionInput> collectInputs(
            StreamDefinition stream, int decisionIndex, Stream<Integer> eventFieldIds, Stream<Integer> stateFieldIds) {
        return Stream.of(
                        Stream.of(new DecisionInput(stream.id(), Kind.OUTCOMES, decisionIndex)),
                        eventFieldIds.map(id -> new DecisionInput(stream.id(), Kind.EVENT_FIELD, id)),
                        stateFieldIds.map(id -> new DecisionInput(stream.id(), Kind.STATE_FIELD, id)))
                .flatMap(inputs -> inputs)
                .collect(Collectors.toSet());
    }
}
