package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.FieldCodec;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.SchemaCodec;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.definition.TimeZoneTable;
import com.nivaro.velocity.protocol.SchemaReadiness.ColumnReference;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of a cluster's schema, and its stored form. It is complete: a partition moves to it from any earlier
 * revision in one step, so earlier ones need not be kept.
 *
 * @param version rises with each schema that an operator applies
 * @param number rises with each version, each switch to a pending version, and each rebuild of damaged columns
 * @param backfillNumber a partition that comes from an earlier revision than this backfills its incomplete columns. None
 *     precedes revision 1, so 0 and 1 have the same effect; see {@link #isFirstOfEarlierRelease}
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
        RevisionExtension extension,
        long nextNumber) {
    private static final int FORMAT_VERSION = 1;

    /** Adds the {@link RevisionExtension}, and shares the time zones.  */
    private static final int SECOND_FORMAT_VERSION = 2;

    /** Adds the {@link AggregateHistory.Shortening}s, and is used only if there is one. */
    private static final int THIRD_FORMAT_VERSION = 3;

    /** A smaller revision with an empty extension keeps the first format. */
    private static final int MAX_FIRST_FORMAT_BYTES = 64 << 10;

    private SchemaRevision(
            long version,
            long number,
            long backfillNumber,
            long rollbackVersion,
            CompiledSchema serving,
            @Nullable CompiledSchema pending,
            AggregateHistory history,
            RevisionExtension extension) {
        this(version, number, backfillNumber, rollbackVersion, serving, pending, history, extension, number + 1);
    }

    static SchemaRevision createFirst(CompiledSchema declared, boolean isOfEarlierRelease) {
        return new SchemaRevision(
                1,
                1,
                isOfEarlierRelease ? 0 : 1,
                0,
                declared,
                null,
                AggregateHistory.EMPTY.addRevision(1, declared.streams(), KeyDefinition::aggregates),
                RevisionExtension.NONE);
    }

    /** Returns whether release 0.1.0 or 0.2.0 stored this first version. Metadata and backups of every format keep the mark. */
    boolean isFirstOfEarlierRelease() {
        return backfillNumber == 0;
    }

    SchemaRevision withNextNumber(long newNextNumber) {
        return new SchemaRevision(
                version, number, backfillNumber, rollbackVersion, serving, pending, history, extension, newNextNumber);
    }

    SchemaRevision withExtension(RevisionExtension newExtension) {
        return new SchemaRevision(
                version, number, backfillNumber, rollbackVersion, serving, pending, history, newExtension, nextNumber);
    }

    CompiledSchema getDeclared() {
        return pending == null ? serving : pending;
    }

    /** Returns the next version, which is pending if it has to wait for aggregates. It replaces a pending one. */
    SchemaRevision addVersion(CompiledSchema compiled, boolean backfills, SuccessorRules rules) {
        CompiledSchema declared = adoptSpellings(compiled);
        RevisionExtension nextExtension = extension
                .addVersion(rules, serving.streams().size(), declared.streams().size())
                .withRetentions(extension.shortestRetentionMillis(), declared.streams());
        Transition transition = new Transition(serving.streams(), declared.streams());
        if (transition.listAwaitedKeys(history).isEmpty()) {
            return addServingVersion(declared, backfills, nextExtension, _ -> List.of());
        }
        Shortenings.Planner planner = rules.shorteningPlanner();
        if (planner != null && transition.awaitsOnlyShortenings(history, planner)) {
            return addServingVersion(declared, backfills, nextExtension, key -> {
                Shortenings shortenings = transition.findShortenings(key, history, planner);
                return shortenings == null ? List.of() : shortenings.listShortenings();
            });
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
                                .toList()),
                pending == null ? nextExtension.withEarlierRollbackVersion(rollbackVersion) : nextExtension);
    }

    /** Returns the next version, which serves at once and with its own spellings, as every version of 0.1.0 did. */
    SchemaRevision addServingVersion(CompiledSchema declared, boolean backfills) {
        return addServingVersion(declared, backfills, extension, _ -> List.of());
    }

    private SchemaRevision addServingVersion(
            CompiledSchema declared,
            boolean backfills,
            RevisionExtension nextExtension,
            Function<KeyDefinition, List<AggregateHistory.Shortening>> shorteningsByKey) {
        return new SchemaRevision(
                version + 1,
                nextNumber,
                backfills ? nextNumber : backfillNumber,
                selectRollbackVersion(declared),
                declared,
                null,
                history.addRevision(nextNumber, declared.streams(), KeyDefinition::aggregates, shorteningsByKey),
                nextExtension.withEarlierRollbackVersion(0));
    }

    /** Returns the rollback version once {@code declared} serves. Cancelling a pending version changes no declaration. */
    private long selectRollbackVersion(CompiledSchema declared) {
        boolean hasSameText = declared.fingerprint() == serving.fingerprint();
        if (pending == null) {
            return hasSameText ? rollbackVersion : version;
        }
        // The fields that the pending version has added serve already, but are not in the fingerprint.
        return hasSameText || Arrays.equals(encodeStreams(declared), encodeStreams(serving))
                ? extension.earlierRollbackVersion()
                : rollbackVersion;
    }

    private static byte[] encodeStreams(CompiledSchema schema) {
        ByteWriter writer = new ByteWriter();
        SchemaCodec.writeStreams(
                schema.streams().stream()
                        .map(StreamDefinition::withoutFingerprints)
                        .toList(),
                TimeZoneTable.createShared(),
                writer);
        return writer.toByteArray();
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
                history.addRevision(nextNumber, declared.streams(), KeyDefinition::aggregates),
                extension.withEarlierRollbackVersion(0));
    }

    SchemaRevision rebuildColumns(Collection<ColumnReference> columns) {
        AggregateHistory rebuilt = history.addRebuild(nextNumber, serving.streams(), columns);
        return new SchemaRevision(
                version, nextNumber, nextNumber, rollbackVersion, serving, pending, rebuilt, extension);
    }

    byte[] encode() {
        if (history.hasShortenings()) {
            return encodeFormat(THIRD_FORMAT_VERSION);
        }
        if (extension.isEmpty()) {
            byte[] encoded = encodeFormat(FORMAT_VERSION);
            if (!extension.isAllowed() || encoded.length <= MAX_FIRST_FORMAT_BYTES) {
                return encoded;
            }
        }
        return encodeFormat(SECOND_FORMAT_VERSION);
    }

    private static TimeZoneTable createZoneTable(int formatVersion) {
        return formatVersion == FORMAT_VERSION ? TimeZoneTable.INLINE : TimeZoneTable.createShared();
    }

    private byte[] encodeFormat(int formatVersion) {
        TimeZoneTable zones = createZoneTable(formatVersion);
        ByteWriter writer = new ByteWriter().writeByte(formatVersion);
        writer.writeVarLong(version)
                .writeVarLong(number)
                .writeVarLong(backfillNumber)
                .writeVarLong(rollbackVersion);
        SchemaCodec.writeSchema(serving, zones, writer);
        writer.writeBoolean(pending != null);
        if (pending != null) {
            SchemaCodec.writeSchema(pending, zones, writer);
        }
        history.write(zones, formatVersion == THIRD_FORMAT_VERSION, writer);
        if (formatVersion != FORMAT_VERSION) {
            extension.write(writer);
        }
        return writer.toByteArray();
    }

    /** Throws {@code MalformedDataException} if {@code encoded} is invalid */
    static SchemaRevision decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int formatVersion = reader.readByte();
        FieldCodec.requireValid(
                formatVersion >= FORMAT_VERSION && formatVersion <= THIRD_FORMAT_VERSION,
                "format version=" + formatVersion);
        TimeZoneTable zones = createZoneTable(formatVersion);
        long version = reader.readVarLong();
        long number = reader.readVarLong();
        long backfillNumber = reader.readVarLong();
        long rollbackVersion = reader.readVarLong();
        CompiledSchema serving = SchemaCodec.readSchema(reader, zones);
        CompiledSchema pending = reader.readBoolean() ? SchemaCodec.readSchema(reader, zones) : null;
        AggregateHistory history =
                AggregateHistory.read(reader, serving.streams(), zones, formatVersion == THIRD_FORMAT_VERSION);
        RevisionExtension extension =
                formatVersion == FORMAT_VERSION ? RevisionExtension.NONE : RevisionExtension.read(reader);
        reader.requireEnd();
        SchemaRevision revision = new SchemaRevision(
                version, number, backfillNumber, rollbackVersion, serving, pending, history, extension);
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
