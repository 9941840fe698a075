package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The stored form of fields, and of lists whose index is an id. See {@link SchemaCodec}. */
public final class FieldCodec {
    private static final int FLAG_HAS_DEFAULT = 1;

    /** From feature level 3: the {@code var} index of a local key ends the field. */
    private static final int FLAG_HAS_KEY = 2;

    private FieldCodec() {}

    static void writeField(FieldDefinition field, ByteWriter writer) {
        writer.writeString(field.name())
                .writeEnum(field.type())
                .writeBoolean(field.required())
                .writeBoolean(field.mutable())
                .writeBoolean(field.sensitive())
                .writeSignedVarLong(field.min())
                .writeSignedVarLong(field.max())
                .writeByte((field.hasDefault() ? FLAG_HAS_DEFAULT : 0) | (field.keyIndex() > 0 ? FLAG_HAS_KEY : 0))
                .writeSignedVarLong(field.defaultNumber());
        if (field.defaultText() != null) {
            writer.writeBytes(field.defaultText());
        }
        if (field.keyIndex() > 0) {
            writer.writeVarLong(field.keyIndex());
        }
    }

    static List<FieldDefinition> readFields(ByteReader reader) {
        return readIndexed(reader, id -> readField(reader, id));
    }

    /** Reads a count, then that many elements, each of which is given its index. */
    static <T> List<T> readIndexed(ByteReader reader, IntFunction<T> elementDecoder) {
        return IntStream.range(0, reader.readCount()).mapToObj(elementDecoder).toList();
    }

    /** Reads a {@code var} index in {@code elements}. */
    public static <T> T readReference(ByteReader reader, List<T> elements) {
        int index = reader.readVarInt();
        requireValid(index < elements.size(), "index=" + index);
        return elements.get(index);
    }

    public static void requireValid(boolean isValid, String partName) {
        if (!isValid) {
            throw new MalformedDataException("the compiled schema has an invalid " + partName);
        }
    }

    private static FieldDefinition readField(ByteReader reader, int id) {
        String name = reader.readString();
        FieldType type = reader.readEnum(FieldType.class);
        boolean required = reader.readBoolean();
        boolean mutable = reader.readBoolean();
        boolean sensitive = reader.readBoolean();
        long min = reader.readSignedVarLong();
        long max = reader.readSignedVarLong();
        int flags = reader.readByte();
        requireValid(flags <= (FLAG_HAS_DEFAULT | FLAG_HAS_KEY), "field with flags=" + flags);
        boolean hasDefault = (flags & FLAG_HAS_DEFAULT) != 0;
        long number = reader.readSignedVarLong();
        byte[] text = hasDefault && type == FieldType.STRING ? readText(reader) : null;
        int keyIndex = (flags & FLAG_HAS_KEY) == 0 ? 0 : reader.readVarInt();
        return new FieldDefinition(
                id, name, type, required, mutable, sensitive, min, max, hasDefault, number, text, keyIndex);
    }

    private static byte[] readText(ByteReader reader) {
        int start = reader.getOffset();
        PackedText.validate(reader);
        return Arrays.copyOfRange(reader.getArray(), start, reader.getOffset());
    }
}
