package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.change.SchemaEffects;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader's changes to the schema in the metadata. Only the first and the latest version keep their compiled form, and
 * only recent ones their text, so the history does not grow with the size of the versions.
 *
 * @param knownSchema any revision of the cluster's schema
 * @param hasSecret whether the cluster can hash sensitive values
 */
public record SchemaCommands(Schema knownSchema, boolean hasSecret) {
    private static final int MAX_RETAINED_TEXT_COUNT = 100;
    private static final int MAX_RETAINED_TEXT_LENGTH = 512 << 10;
    private static final SchemaSource COMPACTED = new SchemaSource("", false);

    /** Returns the state with the next version, or throws {@link VelocityException} with the cause of its refusal. */
    MetadataState addVersion(MetadataState state, MetadataCommand.ApplySchema command) {
        List<SchemaSource> sources = new ArrayList<>(state.schemas());
        int baseVersion = command.baseVersion();
        if (baseVersion >= 1
                && baseVersion < sources.size()
                && sources.get(baseVersion)
                        .withoutCompiled()
                        .equals(command.source().withoutCompiled())) {
            return state;
        }
        if (baseVersion != sources.size()) {
            throw createRefusal("the change is based on schema version=%s, but the cluster has version=%s; run it again"
                    .formatted(baseVersion, sources.size()));
        }
        Schema next = compileVersion(knownSchema.resolveHistory(sources), command);
        // Replaces the text that release 0.1.0 stored, so that no node parses it again.
        sources.set(0, next.getFirstVersion().getSource());
        sources.add(next.getSource());
        compactVersions(sources, next.getRollbackVersion());
        return state.withSchemas(sources);
    }

    /** Returns the state after the rebuild or the switch that {@code reports} ask for, or else {@code state}. */
    MetadataState advanceRevision(MetadataState state, List<ReplicaReport> reports) {
        Schema latest = knownSchema.resolveHistory(state.schemas());
        Schema next = latest.advanceRevision(reports, state.layout().getPartitionCount());
        if (next.getRevision() == latest.getRevision()) {
            return state;
        }
        List<SchemaSource> sources = new ArrayList<>(state.schemas());
        SchemaSource stored = sources.removeLast();
        sources.add(new SchemaSource(
                stored.text(), stored.backfills(), next.getSource().compiled()));
        return state.withSchemas(sources);
    }

    private Schema compileVersion(Schema latest, MetadataCommand.ApplySchema command) {
        Schema next;
        try {
            next = latest.parseSuccessor(command.source(), command.sourceName());
        } catch (SchemaException mistake) {
            throw createRefusal(String.valueOf(mistake.getMessage()));
        } catch (RuntimeException | StackOverflowError failure) {
            throw createRefusal("cannot compile the schema: " + failure);
        }
        if (next.getDescriptor().hasSensitiveField() && !hasSecret) {
            throw createRefusal(
                    command.sourceName() + ": sensitive: true needs a cluster that was created with secret_file");
        }
        new SchemaEffects(latest, next, command.allowedRisks(), List.of()).requireAllowed();
        return next.isPending() && command.allowedRisks().contains(SchemaRisk.REFUSALS) ? next.completeSwitch() : next;
    }

    /** A new partition starts at version 1, which therefore stays whole. */
    private static void compactVersions(List<SchemaSource> sources, long rollbackVersion) {
        long textLength = 0;
        for (int version = sources.size() - 1; version > 1; version--) {
            SchemaSource source = sources.get(version - 1);
            textLength += source.text().length();
            boolean isRecent =
                    sources.size() - version < MAX_RETAINED_TEXT_COUNT && textLength <= MAX_RETAINED_TEXT_LENGTH;
            sources.set(version - 1, isRecent || version == rollbackVersion ? source.withoutCompiled() : COMPACTED);
        }
    }

    private static VelocityException createRefusal(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }
}
