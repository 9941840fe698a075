package com.nivaro.velocity.processor.compiler;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.input.StrictText;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * A YAML node whose accessors throw {@link SchemaException} if it has another type.
 *
 * @param name the mapping key of the node, or that of its sequence
 * @param line the line of that key, or of the sequence element
 */
public record YamlValue(SchemaDocument document, String name, int line, Node node) {
    private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");
    private static final Pattern STANDARD_TAG = Pattern.compile("tag:yaml\\.org,2002:(str|int|bool|map|seq)");

    static YamlValue parse(String yamlText, SchemaDocument document) {
        String sourceName = document.getSourceName();
        try {
            Node root = new Compose(LoadSettings.builder().build())
                    .composeString(yamlText)
                    .orElseThrow(() -> new SchemaException(sourceName, 1, "the schema is empty"));
            checkTags(yamlText, document);
            return new YamlValue(document, "schema", getLine(root.getStartMark()), root);
        } catch (MarkedYamlEngineException exception) {
            throw new SchemaException(
                    sourceName,
                    getLine(exception.getProblemMark()),
                    "invalid YAML: " + exception.getProblem() + StrictText.describeNoBreakSpace(yamlText));
        } catch (StackOverflowError _) {
            throw new SchemaException(sourceName, 1, "invalid YAML: the nesting is too deep");
        } catch (YamlEngineException exception) {
            throw new SchemaException(sourceName, 1, "invalid YAML: " + exception.getMessage());
        }
    }

    public SchemaException createError(String cause) {
        return new SchemaException(document.getSourceName(), line, name + ": " + cause);
    }

    /** See {@link SchemaDocument#reportDefect}. */
    void reportDefect(String cause) {
        document.reportDefect(line, name + ": " + cause);
    }

    /** Returns whether the value is a scalar of several lines, which YAML has joined with spaces. */
    boolean hasFoldedLines() {
        if (!(node instanceof ScalarNode scalar) || scalar.getScalarStyle() == ScalarStyle.LITERAL) {
            return false;
        }
        // A block scalar starts at its indicator, and ends at the start of the line after its text.
        int markerLineCount = scalar.getScalarStyle() == ScalarStyle.FOLDED ? 2 : 0;
        return getLine(node.getEndMark()) - getLine(node.getStartMark()) > markerLineCount;
    }

    boolean isScalar() {
        return node instanceof ScalarNode;
    }

    /** Returns the members of a mapping in document order. Every key is an identifier. */
    List<YamlValue> getMembers() {
        if (!(node instanceof MappingNode mapping)) {
            throw createError("expected a mapping");
        }
        Map<String, YamlValue> members = new LinkedHashMap<>();
        for (NodeTuple tuple : mapping.getValue()) {
            int keyLine = getLine(tuple.getKeyNode().getStartMark());
            String key = new YamlValue(document, name, keyLine, tuple.getKeyNode()).getIdentifier();
            YamlValue member = new YamlValue(document, key, keyLine, tuple.getValueNode());
            if (members.put(key, member) != null) {
                throw member.createError("duplicate key");
            }
        }
        return List.copyOf(members.values());
    }

    /** Returns the members of the mapping under {@code key}, or none if there is no such key. */
    public List<YamlValue> getMembersOf(String key) {
        YamlValue member = findMember(key);
        return member == null ? List.of() : member.getMembers();
    }

    /** Returns the elements of the sequence under {@code key}, or none if there is no such key. */
    List<YamlValue> getElementsOf(String key) {
        YamlValue member = findMember(key);
        if (member == null) {
            return List.of();
        }
        if (!(member.node instanceof SequenceNode sequence)) {
            throw member.createError("expected a sequence");
        }
        return sequence.getValue().stream()
                .map(element -> new YamlValue(document, key, getLine(element.getStartMark()), element))
                .toList();
    }

    void requireKnownKeys(String... knownKeys) {
        for (YamlValue member : getMembers()) {
            if (!List.of(knownKeys).contains(member.name)) {
                throw member.createError("unknown key; expected one of " + String.join(", ", knownKeys));
            }
        }
    }

    public @Nullable YamlValue findMember(String key) {
        return getMembers().stream()
                .filter(member -> member.name.equals(key))
                .findFirst()
                .orElse(null);
    }

    public YamlValue getMember(String key) {
        YamlValue member = findMember(key);
        if (member == null) {
            throw createError("missing key " + key);
        }
        return member;
    }

    String getText() {
        if (!(node instanceof ScalarNode scalar) || scalar.getTag().equals(Tag.NULL)) {
            throw createError("expected a scalar value");
        }
        return scalar.getValue();
    }

    String getIdentifier() {
        String text = getText();
        if (!IDENTIFIER.matcher(text).matches()) {
            throw createError("'%s' is not a name: expected a letter, then at most 63 letters, digits or underscores"
                    .formatted(text));
        }
        return text;
    }

    long getLong() {
        try {
            return Long.parseLong(getText());
        } catch (NumberFormatException exception) {
            throw createError("'%s' is not a 64-bit integer".formatted(getText()));
        }
    }

    boolean getBoolean() {
        return switch (getText()) {
            case "true" -> true;
            case "false" -> false;
            default -> throw createError("'%s' is neither true nor false".formatted(getText()));
        };
    }

    /** Returns a stable hash of the content and its order. Comments, quoting and layout do not change it. */
    long computeFingerprint() {
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        hashNode(node, hash);
        return hash.getAsLong();
    }

    /** YAML removes a tag from the start of an unquoted value, so {@code ! a} would mean {@code a}. */
    private static void checkTags(String yamlText, SchemaDocument document) {
        for (Event event : new Parse(LoadSettings.builder().build()).parseString(yamlText)) {
            Optional<String> tag = switch (event) {
                case ScalarEvent scalar -> scalar.getTag();
                case CollectionStartEvent collection -> collection.getTag();
                default -> Optional.empty();
            };
            if (tag.filter(value -> !STANDARD_TAG.matcher(value).matches()).isPresent()) {
                document.reportDefect(
                        getLine(event.getStartMark()),
                        "YAML reads an unquoted ! as a tag and removes it; put the whole expression in double quotes");
            }
        }
    }

    private static void hashNode(Node node, HashStream64 hash) {
        if (node instanceof MappingNode mapping) {
            hash.putInt(mapping.getValue().size());
            for (NodeTuple member : mapping.getValue()) {
                hashNode(member.getKeyNode(), hash);
                hashNode(member.getValueNode(), hash);
            }
        } else if (node instanceof SequenceNode sequence) {
            hash.putInt(sequence.getValue().size());
            sequence.getValue().forEach(element -> hashNode(element, hash));
        } else {
            hash.putString(((ScalarNode) node).getValue());
        }
    }

    private static int getLine(Optional<Mark> mark) {
        return mark.map(Mark::getLine).orElse(0) + 1;
    }
}
