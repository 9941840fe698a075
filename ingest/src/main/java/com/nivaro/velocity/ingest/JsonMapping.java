package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.protocol.input.StrictText;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Copies members of a JSON object, at any depth, to the columns of a row, without building a tree. */
public final class JsonMapping {
    private static final JsonFactory JSON = new JsonFactory();
    private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0+$");

    /** A member's name can be data, such as a card number, and there can be any number of those. */
    private static final Pattern SENSITIVE_TEXT = Pattern.compile("[0-9]{6,}|\\p{Cntrl}");

    private static final int MAX_IGNORED_COUNT = 200;
    private static final int MAX_IGNORED_NAME_LENGTH = 200;

    private final Member root = new Member("");
    private final EventFormat format;
    private final boolean ignoresUnknownMembers;

    /** The columns whose member the current document has, and those whose member any document had, null included. */
    private final BitSet currentColumns = new BitSet();

    private final BitSet seenColumns = new BitSet();

    private final List<String> ignoredPaths = new ArrayList<>();

    /** A node in the tree of mapped paths. */
    private record Member(String path, List<Integer> columns, Map<String, Member> children, Set<String> ignoredNames) {
        Member(String path) {
            this(path, new ArrayList<>(), new HashMap<>(), new HashSet<>());
        }

        /** A dot in {@code name} also separates levels, so {"a.b": 1} and {"a": {"b": 1}} have the same path. */
        @Nullable
        Member findChild(String name) {
            Member child = children.get(name);
            int dotIndex = child == null ? name.indexOf('.') : -1;
            if (dotIndex < 0) {
                return child;
            }
            child = children.get(name.substring(0, dotIndex));
            return child == null ? null : child.findChild(name.substring(dotIndex + 1));
        }
    }

    public JsonMapping(EventFormat format, boolean ignoresUnknownMembers) {
        this.format = format;
        this.ignoresUnknownMembers = ignoresUnknownMembers;
    }

    /** Returns the content of {@code json} if that is one JSON string, and otherwise null. */
    public static @Nullable String findString(String json) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            String text = parser.nextToken() == JsonToken.VALUE_STRING ? parser.getString() : null;
            return parser.nextToken() == null ? text : null;
        } catch (JacksonException _) {
            return null;
        }
    }

    /** Maps the member at {@code path}, whose names are separated by dots, to {@code column}. */
    public void addMember(String path, int column) {
        Member member = root;
        for (String name : path.split("\\.", -1)) {
            String memberPath = member.path().isEmpty() ? name : member.path() + "." + name;
            member = member.children().computeIfAbsent(name, _ -> new Member(memberPath));
        }
        member.columns().add(column);
    }

    public boolean isEmpty() {
        return root.children().isEmpty();
    }

    public boolean hasSeenMember(int column) {
        return seenColumns.get(column);
    }

    /** Returns the first paths that documents have had and that no column reads, with long numbers masked. */
    public List<String> getIgnoredPaths() {
        return Collections.unmodifiableList(ignoredPaths);
    }

    /** Reads the bytes from {@code offset} on, which {@code label} names in errors. */
    public void readRow(String label, byte[] json, int offset, @Nullable String[] row) {
        StrictText.requireJsonEncoding(label, json, offset, json.length - offset);
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json, offset, json.length - offset)) {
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
        currentColumns.clear();
        readObject(parser, root, row);
        if (parser.nextToken() != null) {
            throw createInputError("expected one JSON object, but more JSON follows it");
        }
    }

    private void readObject(JsonParser parser, Member parent, @Nullable String[] row) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            Member member = parent.findChild(name);
            JsonToken token = parser.nextToken();
            if (member == null) {
                if (!ignoresUnknownMembers) {
                    throw createInputError("unknown member '%s'; name it in --column, or set --ignore-unknown-columns"
                            .formatted(maskName(name)));
                }
                recordIgnoredMember(parent, name);
                parser.skipChildren();
            } else if (token == JsonToken.START_OBJECT && member.columns().isEmpty()) {
                readObject(parser, member, row);
            } else if (token != JsonToken.VALUE_NULL || !member.columns().isEmpty()) {
                readValue(parser, member, row);
            }
        }
    }

    private void recordIgnoredMember(Member parent, String name) {
        if (ignoredPaths.size() < MAX_IGNORED_COUNT
                && name.length() <= MAX_IGNORED_NAME_LENGTH
                && parent.ignoredNames().add(name)) {
            ignoredPaths.add((parent.path().isEmpty() ? "" : parent.path() + ".") + maskName(name));
        }
    }

    private static String maskName(String name) {
        return SENSITIVE_TEXT.matcher(name).replaceAll("*");
    }

    private void readValue(JsonParser parser, Member member, @Nullable String[] row) {
        JsonToken token = parser.currentToken();
        if (member.columns().isEmpty() || token.isStructStart()) {
            throw createInputError("member '%s' must be %s"
                    .formatted(
                            member.path(),
                            member.columns().isEmpty() ? "an object" : "a string, a number or a boolean"));
        }
        String text = token == JsonToken.VALUE_NULL ? null : parser.getString();
        for (int column : member.columns()) {
            if (currentColumns.get(column)) {
                throw createInputError("member '%s' occurs twice".formatted(member.path()));
            }
            currentColumns.set(column);
            seenColumns.set(column);
            if (token == JsonToken.VALUE_NUMBER_FLOAT) {
                requireExactNumber(member, parser.getString(), column);
            }
            row[column] = text;
        }
    }

    // A producer that holds an id or a card number in a double may have lost its last digits.
    private void requireExactNumber(Member member, String number, int column) {
        if (number.contains("e") || number.contains("E")) {
            throw createInputError(
                    "member '%s' is a number with an exponent; write all its digits".formatted(member.path()));
        }
        if (format.hasDecimalComma(column)) {
            throw createInputError(
                    "member '%s' is a JSON number with a decimal point; write it as a string, or omit --decimal-separator"
                            .formatted(member.path()));
        }
        if (format.needsExactDigits(column) && ZERO_FRACTION.matcher(number).find()) {
            throw createInputError(
                    "member '%s' was saved as a floating-point number, which can lose digits; write it as a string or an integer"
                            .formatted(member.path()));
        }
    }

    // Jackson's own message quotes the input.
    private static RuntimeException createSyntaxError(JacksonException exception) {
        return createInputError(
                exception.getLocation() == null || exception.getLocation().getColumnNr() < 0
                        ? "malformed JSON"
                        : "malformed JSON at column " + exception.getLocation().getColumnNr());
    }
}
