package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the answers of {@code docs/internals/protocol.md}. */
public final class Answers {
    record Append(Position position, long asOf, @Nullable Position original, List<Object> aggregates) {}

    record Outcome(
            Position position,
            long time,
            String bodyHex,
            String reason,
            String decisionId,
            Map<String, Object> fields,
            Map<String, Object> state) {}

    record GuardedAppend(Decision decision, Append append) {}

    record Decision(boolean replayed, Outcome outcome) {}

    record Event(long time, Position position, Map<String, Object> fields) {}

    private Answers() {}

    static Append readAppend(ByteReader reader) {
        Position position = Position.read(reader, 0);
        long asOf = reader.readVarLong();
        Position original = reader.readBoolean() ? Position.read(reader, 0) : null;
        Append answer = new Append(position, asOf, original, readAggregates(reader));
        reader.requireEnd();
        return answer;
    }

    public static List<Object> readAggregates(ByteReader reader) {
        return Stream.generate(() -> AggregateValues.read(reader))
                .limit(reader.readCount())
                .toList();
    }

    static Decision readDecision(ByteReader reader, StreamDefinition stream) {
        Decision answer = new Decision(reader.readBoolean(), readOutcome(reader, stream));
        reader.requireEnd();
        return answer;
    }

    static GuardedAppend readGuardedAppend(ByteReader reader, StreamDefinition stream) {
        return new GuardedAppend(new Decision(reader.readBoolean(), readOutcome(reader, stream)), readAppend(reader));
    }

    static Outcome readOutcome(ByteReader reader, StreamDefinition stream) {
        Position position = Position.read(reader, 0);
        long time = reader.readVarLong();
        String bodyHex = HexFormat.of().formatHex(reader.readBytes(reader.readInt()));
        boolean approved = reader.readBoolean();
        String reason = reader.readString();
        assertThat(approved).isEqualTo(reason.isEmpty());
        String decisionId = HexFormat.of().formatHex(reader.readBytes(16));
        ByteReader fields = new ByteReader(reader.readBytes(reader.readInt()));
        return new Outcome(
                position,
                time,
                bodyHex,
                reason,
                decisionId,
                readFields(fields, stream.fields()),
                readFields(new ByteReader(reader.readBytes(reader.readInt())), stream.stateFields()));
    }

    static @Nullable Event readEvent(ByteReader reader, StreamDefinition stream) {
        return reader.readBoolean()
                ? new Event(reader.readVarLong(), Position.read(reader, 0), readFields(reader, stream.fields()))
                : null;
    }

    static Map<String, Object> readFields(ByteReader reader, List<FieldDefinition> definitions) {
        Map<String, Object> fields = new HashMap<>();
        int previousId = -1;
        while (reader.hasRemaining()) {
            int header = reader.readVarInt();
            assertThat(header / 2).isGreaterThan(previousId);
            previousId = header / 2;
            Object value = header % 2 == 1 ? PackedText.read(reader) : Long.valueOf(reader.readSignedVarLong());
            fields.put(definitions.get(previousId).name(), value);
        }
        return fields;
    }
}
