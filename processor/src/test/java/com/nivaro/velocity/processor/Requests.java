package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes request bodies by name, without validating them. */
public record Requests(Schema schema, int streamId) {
    static Schema loadExampleSchema() {
        return loadSchema("payments.yaml");
    }

    /** The card is not sensitive here, because it is clients that hash. */
    static Schema loadSchema(String exampleName) {
        try {
            String text = Files.readString(Path.of("../examples", exampleName));
            return Schema.parse(text.replace("sensitive: true", "sensitive: false"), exampleName);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static ByteWriter writeText(ByteWriter writer, String text) {
        PackedText.write(writer, text);
        return writer;
    }

    StreamDefinition getStream() {
        return schema.getStreams().get(streamId);
    }

    public byte[] encodeAppend(String id, String key, @Nullable Long time, Map<String, ?> fields) {
        ByteWriter body = new ByteWriter().writeVarLong(streamId).writeBoolean(time != null);
        writeText(writeText(body, id), key);
        if (time != null) {
            body.writeVarLong(time);
        }
        return writeFields(body, getStream().fields(), fields).toByteArray();
    }

    byte[] encodeGuardedAppend(
            String id, String key, @Nullable Long time, Map<String, ?> fields, String name, Map<String, ?> parameters) {
        ByteWriter body = new ByteWriter().writeVarLong(streamId).writeByte(time == null ? 4 : 5);
        writeText(writeText(body, id), key);
        if (time != null) {
            body.writeVarLong(time);
        }
        int decisionIndex = getDecisionIndex(name);
        List<FieldDefinition> definitions =
                getStream().decisions().get(decisionIndex).parameters();
        body.writeVarLong(decisionIndex)
                .writeSizedBytes(
                        writeFields(new ByteWriter(), definitions, parameters).toByteArray());
        return writeFields(body, getStream().fields(), fields).toByteArray();
    }

    byte[] encodeStateRead(String key) {
        return writeText(new ByteWriter().writeVarLong(streamId), key).toByteArray();
    }

    public byte[] encodeDecision(
            String name, String idempotencyKey, String key, @Nullable String eventId, Map<String, ?> parameters) {
        int decisionIndex = getDecisionIndex(name);
        ByteWriter body = new ByteWriter().writeVarLong(streamId).writeVarLong(decisionIndex);
        writeText(writeText(body, idempotencyKey), key).writeBoolean(eventId != null);
        if (eventId != null) {
            writeText(body, eventId);
        }
        return writeFields(body, getStream().decisions().get(decisionIndex).parameters(), parameters)
                .toByteArray();
    }

    public byte[] encodeAggregatesRead(int keyIndex, String key, boolean listsSources) {
        return writeText(
                        new ByteWriter()
                                .writeVarLong(streamId)
                                .writeVarLong(keyIndex)
                                .writeBoolean(listsSources),
                        key)
                .toByteArray();
    }

    byte[] encodeEventRead(String id, String key) {
        return writeText(writeText(new ByteWriter().writeVarLong(streamId), id), key)
                .toByteArray();
    }

    byte[] encodeFeedRead(long skipCount, int limit) {
        return new ByteWriter()
                .writeVarLong(streamId)
                .writeVarLong(skipCount)
                .writeVarLong(limit)
                .toByteArray();
    }

    public static byte[] encodeText(String text) {
        return writeText(new ByteWriter(), text).toByteArray();
    }

    private int getDecisionIndex(String name) {
        return getStream().decisions().stream()
                .map(DecisionDefinition::name)
                .toList()
                .indexOf(name);
    }

    private static ByteWriter writeFields(ByteWriter writer, List<FieldDefinition> fields, Map<String, ?> values) {
        for (FieldDefinition field : fields) {
            Object value = values.get(field.name());
            if (value instanceof String text) {
                writeText(writer.writeVarLong(field.id() * 2L + 1), text);
            } else if (value != null) {
                long number = value instanceof Boolean flag ? (flag ? 1 : 0) : ((Number) value).longValue();
                writer.writeVarLong(field.id() * 2L).writeSignedVarLong(number);
            }
        }
        return writer;
    }
}
