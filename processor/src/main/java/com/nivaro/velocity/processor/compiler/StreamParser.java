package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.Members;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses one stream, with the ids that the previous version of the schema gave to its parts. */
final class StreamParser {
    private StreamParser() {}

    /** {@code previous} is null if the stream is new. */
    static StreamDefinition parseStream(YamlValue stream, int streamId, @Nullable StreamDefinition previous) {
        stream.requireKnownKeys(
                "fields",
                "mutable_fields",
                "primary_key",
                "composite_keys",
                "local_keys",
                "aggregates",
                "feature_sets",
                "state",
                "decisions",
                "required_decision",
                "retention");
        List<FieldDefinition> fields = parseFields(stream, previous == null ? null : previous.fields());
        List<KeyDefinition> keys = KeyParser.parseKeys(stream, streamId, fields);
        YamlValue retention = stream.findMember("retention");
        long retentionMillis =
                retention == null ? StreamDefinition.NO_RETENTION : WindowParser.parseDurationMillis(retention);
        if (previous != null) {
            keys = Compatibility.mergeKeys(stream, keys, previous);
        }
        List<FieldDefinition> stateFields =
                parseStateFields(stream, fields, keys, previous == null ? null : previous.stateFields());
        List<DecisionDefinition> decisions = Compatibility.parseDecisions(
                stream,
                new DecisionParser(stream, fields, stateFields, keys),
                previous == null ? List.of() : previous.decisions());
        return new StreamDefinition(
                streamId,
                stream.name(),
                fields,
                keys,
                stateFields,
                decisions,
                DecisionParser.parseRequiredDecision(stream, decisions),
                retentionMillis,
                previous != null ? previous.hashAlgorithm() : selectHashAlgorithm(stream),
                FeatureSetParser.parseFeatureSets(stream, keys));
    }

    private static HashAlgorithm selectHashAlgorithm(YamlValue newStream) {
        return newStream.document().isLegacy() ? HashAlgorithm.SIPHASH : HashAlgorithm.AES_CMAC;
    }

    private static List<FieldDefinition> parseFields(YamlValue stream, @Nullable List<FieldDefinition> previous) {
        List<YamlValue> mutableDeclarations = stream.getMembersOf("mutable_fields");
        List<YamlValue> declarations =
                new ArrayList<>(stream.getMember("fields").getMembers());
        declarations.addAll(mutableDeclarations);
        List<FieldDefinition> fields = new ArrayList<>();
        for (YamlValue declaration :
                Compatibility.sortById(stream, "field", declarations, Compatibility.listNames(previous))) {
            String name = declaration.name();
            if (Members.isReservedName(name)) {
                throw declaration.createError("the name is reserved: every event has an id and a time");
            }
            if (Compatibility.listNames(fields).contains(name)) {
                throw declaration.createError("the name is already declared under fields");
            }
            fields.add(FieldParser.parseField(declaration, fields.size(), mutableDeclarations.contains(declaration)));
            Compatibility.requireCompatibleEventField(declaration, fields.getLast(), previous);
        }
        return List.copyOf(fields);
    }

    /** A name under {@code update} may be a mutable field or a state field, so the two must not share a name. */
    private static List<FieldDefinition> parseStateFields(
            YamlValue stream,
            List<FieldDefinition> fields,
            List<KeyDefinition> keys,
            @Nullable List<FieldDefinition> previous) {
        for (YamlValue declaration : stream.getMembersOf("state")) {
            if (Compatibility.listNames(fields).contains(declaration.name())) {
                throw declaration.createError("the name is already declared under fields or mutable_fields");
            }
        }
        return Compatibility.parseFields(
                stream,
                "state",
                "state field",
                (declaration, id) -> FieldParser.parseField(declaration, id, true, "key")
                        .withKeyIndex(KeyParser.resolveKeyOption(stream, declaration, keys)),
                previous);
    }
}
