package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.change.HeapEstimate;
import com.nivaro.velocity.processor.change.SchemaEffects;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.SchemaConstructs;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LossCounts;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader's changes to the schema in the metadata. Only the first and the latest version keep their compiled form, and
 * only recent ones their text, so the history does not grow with the size of the versions.
 *
 * @param knownSchema any revision of the cluster's schema
 * @param hasSecret whether the cluster can hash sensitive values
 * @param heapBytes the leader's JVM heap, which stands for that of every node
 */
public record SchemaCommands(Schema knownSchema, boolean hasSecret, long heapBytes) {
    private static final int MAX_RETAINED_TEXT_COUNT = 100;
    private static final int MAX_RETAINED_TEXT_LENGTH = 512 << 10;
    private static final SchemaSource COMPACTED = new SchemaSource("", false);

    public SchemaCommands(Schema knownSchema, boolean hasSecret) {
        this(knownSchema, hasSecret, Runtime.getRuntime().maxMemory());
    }

    /** Returns the state with the next version, or throws {@link VelocityException} with the cause of its refusal. */
    MetadataState addVersion(MetadataState state, MetadataCommand.ApplySchema command) {
        List<SchemaSource> sources = state.schemas();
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
        return storeRevision(state, compileVersion(state, command));
    }

    /** Returns the state with {@code compiled}, which a node or a partition has, if the state has lost that revision. */
    MetadataState recoverRevision(MetadataState state, SchemaSource compiled) {
        Schema survivor = knownSchema.resolveSuccessor(compiled);
        return survivor.getRevision() > resolveLatest(state).getRevision() ? storeRevision(state, survivor) : state;
    }

    /** The successors of the result skip the revisions that the metadata group may have lost. */
    Schema resolveLatest(MetadataState state) {
        return knownSchema
                .resolveHistory(state.schemas())
                .skipRevisionsBelow(LossCounts.getFirstNumber(state.getLossCount()));
    }

    /** Returns the state after the rebuild or the switch that {@code reports} ask for, or else {@code state}. */
    MetadataState advanceRevision(MetadataState state, List<ReplicaReport> reports) {
        Schema latest = resolveLatest(state);
        Schema next = latest.advanceRevision(reports, state.layout().getPartitionCount());
        return next.getRevision() == latest.getRevision() ? state : storeRevision(state, next);
    }

    /** A version that {@code state} has keeps its text, and one that {@code next} has skipped gets none. */
    private static MetadataState storeRevision(MetadataState state, Schema next) {
        List<SchemaSource> sources = new ArrayList<>(state.schemas());
        // Replaces the text that release 0.1.0 stored, so that no node parses it again.
        sources.set(0, next.getFirstVersion().getSource());
        SchemaSource declared = sources.size() == next.getVersion() ? sources.removeLast() : next.getSource();
        while (sources.size() < next.getVersion() - 1) {
            sources.add(COMPACTED);
        }
        sources.add(new SchemaSource(
                declared.text(), declared.backfills(), next.getSource().compiled()));
        compactVersions(sources, next);
        return state.withSchemas(sources);
    }

    private Schema compileVersion(MetadataState state, MetadataCommand.ApplySchema command) {
        Schema latest = resolveLatest(state);
        Schema next;
        try {
            next = latest.parseSuccessor(command.source(), command.sourceName(), DecisionIdRules.selectRules(state));
        } catch (SchemaException mistake) {
            throw createRefusal(String.valueOf(mistake.getMessage()));
        } catch (RuntimeException | StackOverflowError failure) {
            throw createRefusal("cannot compile the schema: " + failure);
        }
        List<String> constructs = SchemaConstructs.listUsed(next.getDeclaredStreams());
        if (!constructs.isEmpty() && !state.featureLevels().isActive(Feature.SCORER_CONSTRUCTS)) {
            throw createRefusal(
                    "%s: the schema uses %s, which needs feature level %s; upgrade every node, and run `velocity upgrade finalize`"
                            .formatted(
                                    command.sourceName(),
                                    String.join(", ", constructs),
                                    Feature.SCORER_CONSTRUCTS.getLevel()));
        }
        if (next.getDescriptor().hasSensitiveField() && !hasSecret) {
            throw createRefusal(
                    command.sourceName() + ": sensitive: true needs a cluster that was created with secret_file");
        }
        String idRefusal = DecisionIdRules.findRefusal(state, latest, next, command.allowedRisks());
        if (idRefusal != null) {
            throw createRefusal(command.sourceName() + ": " + idRefusal);
        }
        HeapEstimate.requireFit(latest, next, state.layout(), heapBytes);
        FormerRetentions retentions = new FormerRetentions(state.schemas(), latest);
        new SchemaEffects(latest, next, command.allowedRisks(), List.of(), retentions::findShortestMillis)
                .requireAllowed();
        if (mayCompactText(state.schemas())) {
            next = next.withFormerRetentions(latest.getStreams().stream()
                    .map(retentions::findShortestMillis)
                    .toList());
        }
        if (command.isRollback()) {
            next = next.withRollbackMark();
        }
        return next.isPending() && command.allowedRisks().contains(SchemaRisk.REFUSALS) ? next.completeSwitch() : next;
    }

    /** Returns false if {@link #compactVersions} keeps every text once a version is added to {@code sources}. */
    private static boolean mayCompactText(List<SchemaSource> sources) {
        return sources.size() >= MAX_RETAINED_TEXT_COUNT
                || sources.stream().mapToLong(source -> source.text().length()).sum() > MAX_RETAINED_TEXT_LENGTH;
    }

    /** A new partition starts at version 1, which therefore stays whole. */
    private static void compactVersions(List<SchemaSource> sources, Schema latest) {
        long textLength = 0;
        for (int version = sources.size() - 1; version > 1; version--) {
            SchemaSource source = sources.get(version - 1);
            textLength += source.text().length();
            boolean isRecent =
                    sources.size() - version < MAX_RETAINED_TEXT_COUNT && textLength <= MAX_RETAINED_TEXT_LENGTH;
            sources.set(
                    version - 1, isRecent || latest.isRollbackTarget(version) ? source.withoutCompiled() : COMPACTED);
        }
    }

    private static VelocityException createRefusal(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }
}
