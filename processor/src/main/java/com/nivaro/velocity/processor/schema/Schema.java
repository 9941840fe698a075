package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaReadiness.ColumnReference;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One revision of the streams of a cluster, with their fields, aggregates and decisions. A version that needs new
 * aggregates has two revisions: in the first it is pending, and in the second it serves. Thread-safe.
 */
public final class Schema {
    private final SchemaSource source;
    private final SchemaRevision revision;
    private final Schema firstVersion;
    private final SchemaDescriptor descriptor;
    private final List<KeyDefinition> awaitedKeys;
    private final boolean hasRetention;

    /** The successor that 0.1.0 stored, so that the partitions of a node parse each such version once. */
    private @Nullable Schema legacySuccessor;

    /** In the first version: the revision that was decoded last, which the partitions of a node share. */
    private volatile @Nullable Schema lastDecoded;

    private Schema(SchemaSource source, SchemaRevision revision, @Nullable Schema firstVersion) {
        this.source = source;
        this.revision = revision;
        this.firstVersion = firstVersion == null ? this : firstVersion;
        List<StreamDefinition> streams = revision.serving().streams();
        descriptor = new SchemaDescriptor(revision.version(), describeStreams(streams));
        hasRetention = streams.stream().anyMatch(StreamDefinition::hasRetention);
        awaitedKeys = revision.pending() == null
                ? List.of()
                : new Transition(streams, revision.getDeclared().streams()).listAwaitedKeys(revision.history());
    }

    /**
     * Parses, validates and compiles the first version of a schema.
     *
     * @param sourceName the file name to use in error messages
     * @throws SchemaException naming the line and the cause of the first mistake
     */
    public static Schema parse(String yamlText, String sourceName) {
        return createFirst(new SchemaSource(yamlText, false), sourceName, false);
    }

    /** Returns the last of {@code sources}, which are all versions of a cluster's schema. */
    public static Schema parseHistory(List<SchemaSource> sources) {
        SchemaSource first = sources.getFirst();
        Schema firstVersion = first.isCompiled()
                ? new Schema(first, SchemaRevision.decode(first.compiled()), null)
                : createFirst(first, "schema version 1", true);
        return firstVersion.resolveHistory(sources);
    }

    /** Like {@link #parse}, for the next version. It also refuses a change that is unsafe for stored data. */
    public Schema parseSuccessor(SchemaSource nextSource, String sourceName) {
        return parseSuccessor(nextSource, sourceName, SuccessorRules.DEFAULTS);
    }

    public Schema parseSuccessor(SchemaSource nextSource, String sourceName, SuccessorRules rules) {
        CompiledSchema compiled = SchemaCompiler.compileSchema(nextSource.text(), sourceName, getStreams(), false);
        if (!rules.limitsKeyValues()) {
            compiled = compiled.withoutNewKeyLimits(getStreams());
        }
        return createRevision(nextSource, revision.addVersion(compiled, nextSource.backfills(), rules), firstVersion);
    }

    /** Returns a revision that the cluster has stored: any compiled one, or the next version as 0.1.0 stored it. */
    public synchronized Schema resolveSuccessor(SchemaSource stored) {
        if (stored.isCompiled()) {
            return firstVersion.decodeRevision(stored);
        }
        if (legacySuccessor == null || !legacySuccessor.source.withoutCompiled().equals(stored)) {
            CompiledSchema compiled = SchemaCompiler.compileSchema(
                    stored.text(), "schema version " + (getVersion() + 1), getStreams(), true);
            legacySuccessor =
                    createRevision(stored, revision.addServingVersion(compiled, stored.backfills()), firstVersion);
        }
        return legacySuccessor;
    }

    /** Like {@link #parseHistory}, if {@code sources} starts with the first version of this schema. */
    public Schema resolveHistory(List<SchemaSource> sources) {
        if (sources.size() > 1 && sources.getLast().isCompiled()) {
            return resolveSuccessor(sources.getLast());
        }
        Schema schema = firstVersion;
        for (SchemaSource stored : sources.subList(1, sources.size())) {
            schema = schema.resolveSuccessor(stored);
        }
        return schema;
    }

    /** Returns this revision, with successors whose numbers are at least {@code firstNumber}. */
    public Schema skipRevisionsBelow(long firstNumber) {
        return firstNumber <= revision.nextNumber()
                ? this
                : new Schema(source, revision.withNextNumber(firstNumber), firstVersion);
    }

    /** Returns the revision in which the pending version serves. */
    public Schema completeSwitch() {
        return createRevision(source, revision.completeSwitch(), firstVersion);
    }

    /**
     * Returns the revision that {@code reports} ask for, or this one. It rebuilds every column that a replica has found
     * damaged, or else switches to the pending version if a replica of each partition is ready.
     */
    public Schema advanceRevision(List<ReplicaReport> reports, int partitionCount) {
        List<ReplicaReport> current = reports.stream()
                .filter(report -> report.schema().revision() == getRevision())
                .toList();
        List<ColumnReference> damagedColumns = current.stream()
                .flatMap(report -> report.schema().damagedColumns().stream())
                .toList();
        if (!damagedColumns.isEmpty() && getVersion() == 1) {
            // The first version is stored without revisions, so an identical second one carries the rebuild.
            SchemaRevision second = revision.addServingVersion(revision.serving(), true);
            return createRevision(
                    new SchemaSource(source.text(), true), second.rebuildColumns(damagedColumns), firstVersion);
        }
        if (!damagedColumns.isEmpty()) {
            return createRevision(source, revision.rebuildColumns(damagedColumns), firstVersion);
        }
        long readyCount = current.stream()
                .filter(report -> report.schema().canSwitch())
                .map(ReplicaReport::partition)
                .distinct()
                .count();
        return isPending() && readyCount == partitionCount ? completeSwitch() : this;
    }

    public Schema getFirstVersion() {
        return firstVersion;
    }

    /** Returns the stored form. Its text is empty if the revision was read from a partition. */
    public SchemaSource getSource() {
        return source;
    }

    public SchemaDescriptor getDescriptor() {
        return descriptor;
    }

    public long getVersion() {
        return revision.version();
    }

    /** Returns the number that orders all states of the schema. It also rises while the version stays the same. */
    public long getRevision() {
        return revision.number();
    }

    /** Returns whether a partition that comes from {@code previousRevision} backfills its incomplete aggregates. */
    public boolean backfillsAfter(long previousRevision) {
        return revision.backfillNumber() > previousRevision;
    }

    /** Returns the last version that served with other declarations, and still does if this one is pending; or 0. */
    public long getRollbackVersion() {
        return revision.rollbackVersion();
    }

    /** Returns whether the next rollback returns to {@code version}, or the one after a pending version is cancelled. */
    public boolean isRollbackTarget(long version) {
        return version == getRollbackVersion()
                || version == revision.extension().earlierRollbackVersion();
    }

    /** Returns whether {@link #withRollbackMark} has marked this version. */
    public boolean isRollback() {
        return revision.extension().isRollback();
    }

    /** Marks a new version as a rollback that named no target. */
    public Schema withRollbackMark() {
        return withExtension(revision.extension().withRollbackMark());
    }

    /** Returns, by stream id, the shortest retention of any version. It is empty before {@link #withFormerRetentions}. */
    public List<Long> getShortestRetentionMillis() {
        return revision.extension().shortestRetentionMillis();
    }

    /**
     * Makes a new version and its successors record the shortest retentions.
     *
     * @param formerMillis by stream id, those of the earlier versions
     */
    public Schema withFormerRetentions(List<Long> formerMillis) {
        return withExtension(revision.extension().withRetentions(formerMillis, getDeclaredStreams()));
    }

    /** Returns whether the decision ids of the stream's guarded appends follow from its name. This never changes. */
    public boolean hasNamedDecisionIds(int streamId) {
        return revision.extension().namedStreamIds().contains(streamId);
    }

    /** Returns whether an earlier release created the cluster, and so may have bound idempotency keys with quotes. */
    public boolean mayHaveQuotedKeys() {
        return firstVersion.revision.isFirstOfEarlierRelease();
    }

    public boolean isPending() {
        return revision.pending() != null;
    }

    /** Returns keys of the pending version, each with the aggregates that must be complete before the switch. */
    public List<KeyDefinition> listAwaitedKeys() {
        return awaitedKeys;
    }

    public AggregateHistory getHistory() {
        return revision.history();
    }

    /** Returns a stable hash of the declarations and their order. Comments, quoting and layout do not change it. */
    public long getFingerprint() {
        return revision.getDeclared().fingerprint();
    }

    /**
     * Identifies the first version, on which all nodes and checkpoints must agree. A text that has lost its compiled form
     * has the same fingerprint, but is read as by release 0.1.0, so the checksum also covers the hash algorithm.
     */
    public long getOriginChecksum() {
        boolean isV010Format = firstVersion.getStreams().getFirst().hashAlgorithm() == HashAlgorithm.SIPHASH;
        return firstVersion.getFingerprint() + (isV010Format ? 0 : 1);
    }

    /** Throws {@link IllegalStateException} if {@code other} would hash and route the keys of a stream differently. */
    public void requireSameHashing(Schema other) {
        for (int id = 0; id < Math.min(getStreams().size(), other.getStreams().size()); id++) {
            StreamDefinition stream = getStreams().get(id);
            HashAlgorithm otherAlgorithm = other.getStreams().get(id).hashAlgorithm();
            if (stream.hashAlgorithm() != otherAlgorithm) {
                throw new IllegalStateException(
                        "stream %s has hashAlgorithm=%s in schema revision=%s, but %s in revision=%s; empty this node's data_directory"
                                .formatted(
                                        stream.name(),
                                        stream.hashAlgorithm(),
                                        getRevision(),
                                        otherAlgorithm,
                                        other.getRevision()));
            }
        }
    }

    /** Returns the {@link CompiledSchema#defects} of the declarations that serve. */
    public List<String> getDefects() {
        return revision.serving().defects();
    }

    /** Returns the streams that serve, indexed by id. */
    public List<StreamDefinition> getStreams() {
        return revision.serving().streams();
    }

    /** Like {@link #getStreams}, but those after the switch if the version is pending. */
    public List<StreamDefinition> getDeclaredStreams() {
        return revision.getDeclared().streams();
    }

    public boolean hasRetention() {
        return hasRetention;
    }

    private Schema withExtension(RevisionExtension extension) {
        return createRevision(source, revision.withExtension(extension), firstVersion);
    }

    private Schema decodeRevision(SchemaSource stored) {
        Schema decoded = lastDecoded;
        if (decoded == null || !Arrays.equals(decoded.source.compiled(), stored.compiled())) {
            decoded = new Schema(stored, SchemaRevision.decode(stored.compiled()), this);
            lastDecoded = decoded;
        }
        return decoded;
    }

    /** Idempotency keys are shared by all streams, so a quoted one of any stream concerns every other. */
    private List<SchemaDescriptor.Stream> describeStreams(List<StreamDefinition> streams) {
        return streams.stream()
                .map(stream ->
                        stream.toDescriptor().withKeySpelling(mayHaveQuotedKeys(), firstVersion.source.backfills()))
                .toList();
    }

    private static Schema createFirst(SchemaSource source, String sourceName, boolean isLegacy) {
        CompiledSchema compiled = SchemaCompiler.compileSchema(source.text(), sourceName, List.of(), isLegacy);
        return createRevision(source, SchemaRevision.createFirst(compiled, isLegacy), null);
    }

    private static Schema createRevision(SchemaSource source, SchemaRevision revision, @Nullable Schema firstVersion) {
        return new Schema(
                new SchemaSource(source.text(), source.backfills(), revision.encode()), revision, firstVersion);
    }
}
