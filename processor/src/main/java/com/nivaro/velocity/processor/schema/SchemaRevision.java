package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.FieldCodec;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.SchemaCodec;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaReadiness.ColumnReference;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of a cluster's schema, and its stored form. It is complete: a partition moves to it from any earlier
 * revision in one step, so earlier ones need not be kept.
 *
 * @param version rises with each schema that an operator applies
 * @param number rises with each version, each switch to a pending version, and each rebuild of damaged columns
 * @param backfillNumber a partition that comes from an earlier revision than this backfills its incomplete columns
 * @param rollbackVersion the last version that served with other declarations, or 0
 * @param pending the declarations of {@code version} while they do not serve yet, and otherwise null
 * @param nextNumber the number of a successor; it is not stored
 */
record SchemaRevision(
        long version,
        long number,
        long backfillNumber,
        long rollbackVersion,
        CompiledSchema serving,
        @Nullable CompiledSchema pending,
        AggregateHistory history,
        long nextNumber) {
    private static final int FORMAT_VERSION = 1;

    private SchemaRevision(
            long version,
            long number,
            long backfillNumber,
            long rollbackVersion,
            CompiledSchema serving,
            @Nullable CompiledSchema pending,
            AggregateHistory history) {
        this(version, number, backfillNumber, rollbackVersion, serving, pending, history, number + 1);
    }

    static SchemaRevision createFirst(CompiledSchema declared) {
        return new SchemaRevision(
                1,
                1,
                0,
                0,
                declared,
                null,
                AggregateHistory.EMPTY.addRevision(1, declared.streams(), KeyDefinition::aggregates));
    }

    SchemaRevision withNextNumber(long newNextNumber) {
        return new SchemaRevision(
                version, number, backfillNumber, rollbackVersion, serving, pending, history, newNextNumber);
    }

    CompiledSchema getDeclared() {
        return pending == null ? serving : pending;
    }

    /** Returns the next version, which is pending if it has to wait for aggregates. It replaces a pending one. */
    SchemaRevision addVersion(CompiledSchema compiled, boolean backfills) {
        CompiledSchema declared = adoptSpellings(compiled);
        Transition transition = new Transition(serving.streams(), declared.streams());
        if (transition.listAwaitedKeys(history).isEmpty()) {
            return addServingVersion(declared, backfills);
        }
        List<StreamDefinition> interim = transition.listInterimStreams();
        return new SchemaRevision(
                version + 1,
                nextNumber,
                backfills ? nextNumber : backfillNumber,
                pending == null ? version : rollbackVersion,
                new CompiledSchema(interim, serving.fingerprint(), serving.defects()),
                declared,
                history.addRevision(
                        nextNumber,
                        declared.streams(),
                        key -> Stream.of(interim.get(key.streamId()).keys().get(key.index()), key)
                                .flatMap(either -> either.aggregates().stream())
                                .toList()));
    }

    /** Returns the next version, which serves at once and with its own spellings, as every version of 0.1.0 did. */
    SchemaRevision addServingVersion(CompiledSchema declared, boolean backfills) {
        return new SchemaRevision(
                version + 1,
                nextNumber,
                backfills ? nextNumber : backfillNumber,
                pending == null && declared.fingerprint() != serving.fingerprint() ? version : rollbackVersion,
                declared,
                null,
                history.addRevision(nextNumber, declared.streams(), KeyDefinition::aggregates));
    }

    /** A partition that has missed the pending revision has no events in the new columns, so it backfills them. */
    SchemaRevision completeSwitch() {
        CompiledSchema declared = getDeclared();
        return new SchemaRevision(
                version,
                nextNumber,
                number,
                rollbackVersion,
                declared,
                null,
                history.addRevision(nextNumber, declared.streams(), KeyDefinition::aggregates));
    }

    SchemaRevision rebuildColumns(Collection<ColumnReference> columns) {
        AggregateHistory rebuilt = history.addRebuild(nextNumber, serving.streams(), columns);
        return new SchemaRevision(version, nextNumber, nextNumber, rollbackVersion, serving, pending, rebuilt);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        writer.writeVarLong(version)
                .writeVarLong(number)
                .writeVarLong(backfillNumber)
                .writeVarLong(rollbackVersion);
        SchemaCodec.writeSchema(serving, writer);
        writer.writeBoolean(pending != null);
        if (pending != null) {
            SchemaCodec.writeSchema(pending, writer);
        }
        history.write(writer);
        return writer.toByteArray();
    }

    /** Throws {@code MalformedDataException} if {@code encoded} is invalid */
    static SchemaRevision decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int formatVersion = reader.readByte();
        FieldCodec.requireValid(formatVersion == FORMAT_VERSION, "format version=" + formatVersion);
        long version = reader.readVarLong();
        long number = reader.readVarLong();
        long backfillNumber = reader.readVarLong();
        long rollbackVersion = reader.readVarLong();
        CompiledSchema serving = SchemaCodec.readSchema(reader);
        CompiledSchema pending = reader.readBoolean() ? SchemaCodec.readSchema(reader) : null;
        AggregateHistory history = AggregateHistory.read(reader, serving.streams());
        reader.requireEnd();
        SchemaRevision revision =
                new SchemaRevision(version, number, backfillNumber, rollbackVersion, serving, pending, history);
        FieldCodec.requireValid(
                history.coversStreams(serving.streams())
                        && history.coversStreams(revision.getDeclared().streams())
                        && history.entries().getLast().revision() <= number,
                "history of aggregates");
        return revision;
    }

    private CompiledSchema adoptSpellings(CompiledSchema compiled) {
        UnaryOperator<KeyDefinition> adoptInKey = key -> {
            List<AggregateDefinition> existing = Stream.of(serving, getDeclared())
                    .flatMap(schema -> schema.streams().stream())
                    .flatMap(stream -> stream.keys().stream())
                    .filter(other -> other.streamId() == key.streamId() && other.index() == key.index())
                    .flatMap(other -> other.aggregates().stream())
                    .toList();
            return key.withAggregates(key.aggregates().stream()
                    .map(aggregate -> Computation.adoptSpellings(aggregate, existing))
                    .toList());
        };
        List<StreamDefinition> streams = compiled.streams().stream()
                .map(stream ->
                        stream.withKeys(stream.keys().stream().map(adoptInKey).toList()))
                .toList();
        return new CompiledSchema(streams, compiled.fingerprint(), compiled.defects());
    }
}
