package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.input.StrictText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads JSON without any coercion. Each {@code read} method starts at the first token of its value and ends at the last. */
final class StrictJsonReader {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    private static final int MAX_MEMBER_COUNT = 4096;

    private final JsonParser parser;

    private StrictJsonReader(JsonParser parser) {
        this.parser = parser;
    }

    /** Applies {@code decoder} to the one JSON value in {@code body}. */
    static <T> T parseBody(ByteWriter body, Function<StrictJsonReader, T> decoder) {
        StrictText.requireJsonEncoding("the body", body.getArray(), 0, body.getSize());
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body.getArray(), 0, body.getSize())) {
            parser.nextToken();
            T value = decoder.apply(new StrictJsonReader(parser));
            if (parser.nextToken() != null) {
                throw createInputError("the body has content after its JSON value");
            }
            return value;
        } catch (JacksonException exception) {
            // Jackson's message quotes the input, which may hold a card number.
            TokenStreamLocation location = exception.getLocation();
            throw createInputError("the body is not valid JSON"
                    + (location == null
                            ? ""
                            : " at line %s, column %s".formatted(location.getLineNr(), location.getColumnNr())));
        }
    }

    static VelocityException createInputError(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }

    static <T> T requireMember(@Nullable T value, String name) {
        if (value == null) {
            throw createInputError("member '%s' is required".formatted(name));
        }
        return value;
    }

    /** Returns the members of an object, each decoded by {@code memberDecoder} from its name. */
    Map<String, Object> readObject(String name, Function<String, Object> memberDecoder) {
        requireToken(JsonToken.START_OBJECT, name, "an object");
        Map<String, Object> members = new LinkedHashMap<>();
        for (String memberName = parser.nextName(); memberName != null; memberName = parser.nextName()) {
            parser.nextToken();
            if (members.put(memberName, memberDecoder.apply(memberName)) != null) {
                throw createInputError("'%s' has the member '%s' twice".formatted(name, memberName));
            }
            requireCount(name, members.size(), MAX_MEMBER_COUNT);
        }
        return members;
    }

    <T> List<T> readArray(String name, int maxCount, Supplier<T> elementDecoder) {
        requireToken(JsonToken.START_ARRAY, name, "an array");
        List<T> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            requireCount(name, elements.size() + 1, maxCount);
            elements.add(elementDecoder.get());
        }
        return elements;
    }

    /** Returns a future for each element; one that {@code elementDecoder} refuses fails alone. */
    <T> List<CompletableFuture<T>> readIndependentElements(String name, int maxCount, Supplier<T> elementDecoder) {
        int arrayDepth = parser.streamReadContext().getNestingDepth();
        return readArray(name, maxCount, () -> {
            try {
                return CompletableFuture.completedFuture(elementDecoder.get());
            } catch (VelocityException exception) {
                while (parser.streamReadContext().getNestingDepth() > arrayDepth) {
                    parser.nextToken();
                }
                return CompletableFuture.failedFuture(exception);
            }
        });
    }

    String readString(String name) {
        requireToken(JsonToken.VALUE_STRING, name, "a string");
        return parser.getString();
    }

    long readLong(String name) {
        requireToken(JsonToken.VALUE_NUMBER_INT, name, "an integer without a fraction or exponent");
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            throw createInputError("'%s' is outside %s to %s".formatted(name, Long.MIN_VALUE, Long.MAX_VALUE));
        }
        return parser.getLongValue();
    }

    /** Returns a string, a long or a boolean. */
    Object readScalar(String name) {
        return switch (parser.currentToken()) {
            case VALUE_STRING -> parser.getString();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readLong(name);
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> throw createInputError("'%s' must be a string, an integer or a boolean".formatted(name));
        };
    }

    boolean readBoolean(String name) {
        if (!parser.currentToken().isBoolean()) {
            throw createInputError("'%s' must be true or false".formatted(name));
        }
        return parser.getBooleanValue();
    }

    private void requireToken(JsonToken expectedToken, String name, String description) {
        if (parser.currentToken() != expectedToken) {
            throw createInputError("'%s' must be %s".formatted(name, description));
        }
    }

    private static void requireCount(String name, int count, int maxCount) {
        if (count > maxCount) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE, "'%s' exceeds the limit of %s elements".formatted(name, maxCount));
        }
    }
}
