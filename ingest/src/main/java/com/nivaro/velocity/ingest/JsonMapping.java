package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Copies members of a JSON object, at any depth, to the columns of a row, without building a tree. */
public final class JsonMapping {
    private static final JsonFactory JSON = new JsonFactory();

    private final Member root = new Member("");
    private final boolean ignoresUnknownMembers;

    /** A node in the tree of mapped paths. One without columns and children is skipped. */
    private record Member(String path, List<Integer> columns, Map<String, Member> children) {
        Member(String path) {
            this(path, new ArrayList<>(), new HashMap<>());
        }
    }

    public JsonMapping(boolean ignoresUnknownMembers) {
        this.ignoresUnknownMembers = ignoresUnknownMembers;
    }

    /** Maps the member at {@code path}, whose names are separated by dots, to {@code column}. */
    public void addMember(String path, int column) {
        Member member = root;
        for (String name : path.split("\\.", -1)) {
            member = member.children().computeIfAbsent(name, _ -> new Member(path));
        }
        member.columns().add(column);
    }

    public boolean isEmpty() {
        return root.children().isEmpty();
    }

    public void readRow(byte[] json, @Nullable String[] row) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            readDocument(parser, row);
        } catch (JacksonException exception) {
            throw createSyntaxError(exception);
        }
    }

    public void readRow(String json, @Nullable String[] row) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            readDocument(parser, row);
        } catch (JacksonException exception) {
            throw createSyntaxError(exception);
        }
    }

    private void readDocument(JsonParser parser, @Nullable String[] row) {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw createInputError("expected a JSON object");
        }
        readObject(parser, root, row);
        if (parser.nextToken() != null) {
            throw createInputError("expected one JSON object, but more JSON follows it");
        }
    }

    private void readObject(JsonParser parser, Member parent, @Nullable String[] row) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            Member member = parent.children().get(name);
            JsonToken token = parser.nextToken();
            if (member == null) {
                if (!ignoresUnknownMembers) {
                    throw createInputError("unknown member '%s'; name it in --column, or set --ignore-unknown-columns"
                            .formatted(name.replaceAll("[0-9]{6,}|\\p{Cntrl}", "*")));
                }
                parser.skipChildren();
            } else if (token == JsonToken.START_OBJECT && member.columns().isEmpty()) {
                readObject(parser, member, row);
            } else if (token != JsonToken.VALUE_NULL) {
                readValue(parser, member, row);
            }
        }
    }

    private static void readValue(JsonParser parser, Member member, @Nullable String[] row) {
        if (member.columns().isEmpty() || parser.currentToken().isStructStart()) {
            throw createInputError("member '%s' must be a string, a number or a boolean".formatted(member.path()));
        }
        String text = parser.getString();
        // A producer that holds an id or a card number in a double has already lost its last digits.
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT && (text.contains("e") || text.contains("E"))) {
            throw createInputError(
                    "member '%s' is a number with an exponent; write all its digits".formatted(member.path()));
        }
        for (int column : member.columns()) {
            if (row[column] != null) {
                throw createInputError("member '%s' occurs twice".formatted(member.path()));
            }
            row[column] = text;
        }
    }

    // Jackson's own message quotes the input.
    private static RuntimeException createSyntaxError(JacksonException exception) {
        return createInputError(
                exception.getLocation() == null
                        ? "malformed JSON"
                        : "malformed JSON at column " + exception.getLocation().getColumnNr());
    }
}
