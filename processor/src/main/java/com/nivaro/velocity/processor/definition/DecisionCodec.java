package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.definition.DecisionDefinition.Requirement;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored form of the decisions of one stream. See {@link SchemaCodec}. */
@SuppressWarnings("EnumOrdinal") // The ordinal of a target is stored.
record DecisionCodec(List<FieldDefinition> fields, List<FieldDefinition> stateFields, List<KeyDefinition> keys) {
    /** Each condition starts with {@code var} flags, for options such as another key or a shadow mode. */
    private static final int NO_CONDITION_FLAGS = 0;

    // From feature level 3: bits in the target's byte. The {@code var} index of a local key follows that byte.
    private static final int FLAG_ARCHIVED = 0x20;
    private static final int FLAG_HAS_KEY = 0x40;
    private static final int FLAG_REJECTS_MISSING_EVENT = 0x80;

    static void writeDecision(DecisionDefinition decision, ByteWriter writer) {
        writer.writeString(decision.name())
                .writeByte(decision.target().ordinal()
                        | (decision.isArchived() ? FLAG_ARCHIVED : 0)
                        | (decision.keyIndex() > 0 ? FLAG_HAS_KEY : 0)
                        | (decision.rejectsMissingEvent() ? FLAG_REJECTS_MISSING_EVENT : 0));
        if (decision.keyIndex() > 0) {
            writer.writeVarLong(decision.keyIndex());
        }
        writer.writeList(decision.parameters(), FieldCodec::writeField)
                .writeList(decision.requirements(), DecisionCodec::writeRequirement);
        writeUpdates(decision.eventUpdates(), writer);
        writeUpdates(decision.stateUpdates(), writer);
        writeUpdates(decision.declineUpdates(), writer);
        writer.writeLong(decision.fingerprint()).writeBoolean(decision.isDropped());
    }

    DecisionDefinition readDecision(ByteReader reader) {
        String name = reader.readString();
        int flaggedHeader = reader.readByte();
        boolean isArchived = (flaggedHeader & FLAG_ARCHIVED) != 0;
        int header = flaggedHeader & ~FLAG_ARCHIVED;
        boolean hasKey = header == (DecisionTarget.KEY.ordinal() | FLAG_HAS_KEY);
        boolean rejectsMissingEvent = header == (DecisionTarget.EVENT.ordinal() | FLAG_REJECTS_MISSING_EVENT);
        int ordinal = hasKey || rejectsMissingEvent ? header & ~(FLAG_HAS_KEY | FLAG_REJECTS_MISSING_EVENT) : header;
        FieldCodec.requireValid(ordinal < DecisionTarget.values().length, "target code=" + header);
        DecisionTarget target = DecisionTarget.values()[ordinal];
        FieldCodec.requireValid(!isArchived || target != DecisionTarget.APPEND, "durability of decision " + name);
        KeyDefinition key = hasKey ? FieldCodec.readReference(reader, keys) : keys.getFirst();
        FieldCodec.requireValid(key.isLocal() == hasKey, "key of decision " + name);
        List<FieldDefinition> parameters = FieldCodec.readFields(reader);
        List<Member> members = Members.listDecisionMembers(target, key.index(), parameters, fields, stateFields, keys);
        return new DecisionDefinition(
                name,
                target,
                key.index(),
                rejectsMissingEvent,
                isArchived,
                parameters,
                reader.readList(input -> readRequirement(input, members)),
                readUpdates(reader, fields, members),
                readUpdates(reader, stateFields, members),
                readUpdates(reader, fields, members),
                reader.readLong(),
                reader.readBoolean());
    }

    private static void writeRequirement(Requirement requirement, ByteWriter writer) {
        requirement.condition().write(writer.writeVarLong(NO_CONDITION_FLAGS));
        writer.writeString(requirement.reason());
    }

    private static Requirement readRequirement(ByteReader reader, List<Member> members) {
        int flags = reader.readVarInt();
        FieldCodec.requireValid(flags == NO_CONDITION_FLAGS, "condition with flags=" + flags);
        return new Requirement(Expression.read(reader, members, ValueType.BOOL), reader.readString());
    }

    private static void writeUpdates(Map<Integer, Expression> updates, ByteWriter writer) {
        writer.writeVarLong(updates.size());
        new TreeMap<>(updates).forEach((fieldId, update) -> update.write(writer.writeVarLong(fieldId)));
    }

    private static Map<Integer, Expression> readUpdates(
            ByteReader reader, List<FieldDefinition> targets, List<Member> members) {
        Map<Integer, Expression> updates = new HashMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            FieldDefinition field = FieldCodec.readReference(reader, targets);
            updates.put(field.id(), Expression.read(reader, members, Members.getValueType(field)));
        }
        return Map.copyOf(updates);
    }
}
