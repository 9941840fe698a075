package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;

/** Converts {@code NAME=VALUE} arguments to the types that the schema declares. */
final class FieldArguments {
    private FieldArguments() {}

    /** Returns the parameters of a decision, or none if it is unknown, for the client to refuse. */
    static List<Field> listParameters(SchemaDescriptor schema, String stream, String decision) {
        return schema.streams().stream()
                .filter(candidate -> candidate.name().equals(stream))
                .flatMap(candidate -> candidate.decisions().stream())
                .filter(candidate -> candidate.name().equals(decision))
                .flatMap(candidate -> candidate.parameters().stream())
                .toList();
    }

    /** Returns a string, a long or a boolean. The value of an undeclared name stays a string, for the client to refuse. */
    static Object convertValue(List<Field> fields, String name, String text) {
        FieldType type = fields.stream()
                .filter(field -> field.name().equals(name))
                .map(Field::type)
                .findFirst()
                .orElse(FieldType.STRING);
        return switch (type) {
            case STRING -> text;
            case INT, TIMESTAMP -> parseInteger(name, text);
            case BOOL -> parseBoolean(name, text);
        };
    }

    private static long parseInteger(String name, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, name + " must be a 64-bit integer");
        }
    }

    private static boolean parseBoolean(String name, String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, name + " must be true or false");
        }
        return text.equals("true");
    }
}
