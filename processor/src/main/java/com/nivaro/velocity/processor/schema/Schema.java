package com.nivaro.velocity.processor.schema;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** The streams of a cluster, with their fields, aggregates and decisions. Immutable and thread-safe. */
public final class Schema {
    private static final long INITIAL_VERSION = 1;

    private final List<StreamDefinition> streams;
    private final SchemaDescriptor descriptor;
    private final long fingerprint;

    private Schema(List<StreamDefinition> streams, long fingerprint) {
        this.streams = streams;
        this.fingerprint = fingerprint;
        descriptor = new SchemaDescriptor(
                INITIAL_VERSION,
                streams.stream().map(StreamDefinition::toDescriptor).toList());
    }

    /**
     * Parses, validates and compiles a schema.
     *
     * @param sourceName the file name to use in error messages
     * @throws SchemaException naming the line and the cause of the first mistake
     */
    public static Schema parse(String yamlText, String sourceName) {
        YamlValue root = YamlValue.parse(yamlText, sourceName);
        root.requireKnownKeys("streams");
        List<StreamDefinition> streams = new ArrayList<>();
        for (YamlValue stream : root.getMembersOf("streams")) {
            streams.add(parseStream(stream, streams.size()));
        }
        if (streams.isEmpty()) {
            throw root.createError("expected at least one stream");
        }
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        hashNode(root.node(), hash);
        return new Schema(List.copyOf(streams), hash.getAsLong());
    }

    public SchemaDescriptor getDescriptor() {
        return descriptor;
    }

    public long getVersion() {
        return descriptor.version();
    }

    /** Returns a stable hash of the declarations and their order. Comments, quoting and layout do not change it. */
    public long getFingerprint() {
        return fingerprint;
    }

    /** Returns the streams, indexed by id. */
    public List<StreamDefinition> getStreams() {
        return streams;
    }

    public boolean hasRetention() {
        return streams.stream().anyMatch(StreamDefinition::hasRetention);
    }

    private static StreamDefinition parseStream(YamlValue stream, int streamId) {
        stream.requireKnownKeys(
                "fields",
                "mutable_fields",
                "primary_key",
                "composite_keys",
                "aggregates",
                "state",
                "decisions",
                "required_decision",
                "retention");
        List<FieldDefinition> fields = new ArrayList<>();
        stream.getMember("fields").getMembers().forEach(field -> addField(fields, field, false));
        stream.getMembersOf("mutable_fields").forEach(field -> addField(fields, field, true));
        List<KeyDefinition> keys = KeyParser.parseKeys(stream, streamId, fields);
        List<FieldDefinition> stateFields = parseStateFields(stream, fields);
        DecisionParser parser = new DecisionParser(fields, stateFields, keys.getFirst());
        List<DecisionDefinition> decisions = stream.getMembersOf("decisions").stream()
                .map(parser::parseDecision)
                .toList();
        YamlValue retention = stream.findMember("retention");
        return new StreamDefinition(
                streamId,
                stream.name(),
                List.copyOf(fields),
                keys,
                stateFields,
                decisions,
                DecisionParser.parseRequiredDecision(stream, decisions),
                retention == null ? StreamDefinition.NO_RETENTION : WindowParser.parseDurationMillis(retention));
    }

    /** A name under {@code update} may be a mutable field or a state field, so the two must not share a name. */
    private static List<FieldDefinition> parseStateFields(YamlValue stream, List<FieldDefinition> fields) {
        List<FieldDefinition> stateFields = new ArrayList<>();
        for (YamlValue declaration : stream.getMembersOf("state")) {
            if (fields.stream().anyMatch(field -> field.name().equals(declaration.name()))) {
                throw declaration.createError("the name is already declared under fields or mutable_fields");
            }
            stateFields.add(FieldParser.parseField(declaration, stateFields.size(), true));
        }
        return List.copyOf(stateFields);
    }

    private static void addField(List<FieldDefinition> fields, YamlValue declaration, boolean mutable) {
        String name = declaration.name();
        if (name.equals(Expression.EVENT_ID) || name.equals(Expression.EVENT_TIME)) {
            throw declaration.createError("the name is reserved: every event has an id and a time");
        }
        if (fields.stream().anyMatch(field -> field.name().equals(name))) {
            throw declaration.createError("the name is already declared under fields");
        }
        fields.add(FieldParser.parseField(declaration, fields.size(), mutable));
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
}
