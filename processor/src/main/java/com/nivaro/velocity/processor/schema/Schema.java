package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the streams of a cluster, with their fields, aggregates and decisions. Its ids depend on the earlier
 * versions, which it retains. Thread-safe.
 */
public final class Schema {
    private final SchemaSource source;
    private final List<Schema> earlierVersions;
    private final List<StreamDefinition> streams;
    private final SchemaDescriptor descriptor;
    private final long fingerprint;

    /** The last result of {@link #resolveSuccessor}, so that the partitions of a node compile each version once. */
    private @Nullable Schema successor;

    private Schema(SchemaSource source, String sourceName, List<Schema> earlierVersions) {
        this.source = source;
        this.earlierVersions = earlierVersions;
        CompiledSchema compiled = SchemaCompiler.compileSchema(
                source.text(),
                sourceName,
                earlierVersions.isEmpty() ? List.of() : earlierVersions.getLast().streams,
                true);
        streams = compiled.streams();
        fingerprint = compiled.fingerprint();
        descriptor = new SchemaDescriptor(
                earlierVersions.size() + 1L,
                streams.stream().map(StreamDefinition::toDescriptor).toList());
    }

    /**
     * Parses, validates and compiles the first version of a schema.
     *
     * @param sourceName the file name to use in error messages
     * @throws SchemaException naming the line and the cause of the first mistake
     */
    public static Schema parse(String yamlText, String sourceName) {
        return new Schema(new SchemaSource(yamlText, false), sourceName, List.of());
    }

    /** Returns the last of {@code sources}, which are all versions of a cluster's schema. */
    public static Schema parseHistory(List<SchemaSource> sources) {
        return parse(sources.getFirst().text(), "schema version 1").resolveHistory(sources);
    }

    /** Like {@link #parse}, for the next version. It also refuses a change that is unsafe for stored data. */
    public Schema parseSuccessor(SchemaSource nextSource, String sourceName) {
        return new Schema(nextSource, sourceName, listVersions());
    }

    /** Like {@link #parseSuccessor}, for a version that the cluster has accepted. */
    public synchronized Schema resolveSuccessor(SchemaSource nextSource) {
        if (successor == null || !successor.source.equals(nextSource)) {
            successor = parseSuccessor(nextSource, "schema version " + (getVersion() + 1));
        }
        return successor;
    }

    /** Like {@link #parseHistory}, if {@code sources} starts with this version and the earlier ones. */
    public Schema resolveHistory(List<SchemaSource> sources) {
        Schema schema = this;
        while (schema.getVersion() < sources.size()) {
            schema = schema.resolveSuccessor(sources.get((int) schema.getVersion()));
        }
        return schema;
    }

    /** Returns the versions from 1 to this one. */
    public List<Schema> listVersions() {
        return Stream.concat(earlierVersions.stream(), Stream.of(this)).toList();
    }

    public Schema getFirstVersion() {
        return earlierVersions.isEmpty() ? this : earlierVersions.getFirst();
    }

    public SchemaSource getSource() {
        return source;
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
}
