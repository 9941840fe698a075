package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.change.SchemaEffects;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** What {@code schema apply} and {@code schema rollback} share: check a schema, record it, and wait for it. */
abstract class SchemaChangeCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final String BUDGET_COUNTER = "memory_budget_bytes";

    @Option(names = "--dry-run", description = "Print the changes, their effects and their memory, and make none.")
    private boolean isDryRun;

    @Option(names = "--no-wait", description = "Return once the version is recorded. The rest continues by itself.")
    private boolean returnsAtOnce;

    @Option(names = "--allow-incomplete-aggregates", description = "Allow an aggregate that can never be complete.")
    private boolean allowsIncompleteAggregates;

    @Option(names = "--allow-aggregate-loss", description = "Allow deleting aggregates that no backfill can restore.")
    private boolean allowsAggregateLoss;

    @Option(names = "--allow-event-loss", description = "Allow a new or shorter retention, which deletes older events.")
    private boolean allowsEventLoss;

    @Option(
            names = "--allow-refusals",
            description = "Switch at once. Decisions are refused until the aggregates that they read are complete.")
    private boolean allowsRefusals;

    @Option(
            names = "--allow-memory-shortage",
            description = "Allow aggregates whose estimate exceeds the memory budget.")
    private boolean allowsMemoryShortage;

    @Option(
            names = "--allow-new-decision-ids",
            description = "After a restore, allow a stream whose lost guarded appends could get other decision ids.")
    private boolean allowsNewDecisionIds;

    /** Makes {@code source} the version after that of {@code state}, unless it would change nothing. */
    final Output changeSchema(
            VelocityClient client, SchemaState state, SchemaSource source, String sourceName, boolean isJson) {
        Schema current = state.latest();
        boolean shortensWindows = client.getMetadata().featureLevels().isActive(Feature.SHORTENED_WINDOWS);
        Schema next = parseSuccessor(
                current,
                source,
                sourceName,
                shortensWindows
                        ? SuccessorRules.DEFAULTS.withShortenings(WindowShortenings::new)
                        : SuccessorRules.DEFAULTS,
                isJson);
        boolean isNew = next.getFingerprint() != current.getFingerprint()
                || (!current.isPending() && !current.getDefects().isEmpty())
                || next.getHistory().entries().size()
                        != current.getHistory().entries().size()
                || state.sources().getLast().text().isEmpty()
                || (allowsRefusals && current.isPending())
                || (source.backfills() && needsBackfill(client, state));
        SchemaReport report = new SchemaReport(isNew ? next.getVersion() : current.getVersion());
        if (isNew) {
            SchemaEffects effects = new SchemaEffects(current, next, listAllowedRisks(), state.partitions());
            SchemaChanges changes = new SchemaChanges(current, next, state.partitions());
            if (changes.getMemoryBytes() > 0) {
                effects.checkMemory(changes.getMemoryBytes(), findFreeMemoryBytes(client.getStatus()));
            }
            report.addChanges(changes, effects);
            try {
                effects.requireAllowed();
            } catch (VelocityException refusal) {
                report.createOutput("refused").printResult(isJson);
                throw refusal;
            }
            client.submitMetadataCommand(
                    new MetadataCommand.ApplySchema(
                            (int) current.getVersion(), sourceName, source, listWaivedRisks(effects)),
                    isDryRun);
        }
        if (isDryRun || returnsAtOnce) {
            return report.createOutput(!isNew ? "unchanged" : isDryRun ? "compatible" : "recorded");
        }
        SchemaState finalState = waitForVersion(client, report.getVersion(), source.backfills());
        report.addProgress(finalState);
        return report.createOutput(
                finalState.latest().getVersion() > report.getVersion()
                        ? "replaced"
                        : finalState.latest().isPending() ? "pending" : isNew ? "applied" : "unchanged");
    }

    final Set<SchemaRisk> listAllowedRisks() {
        return Stream.of(SchemaRisk.values())
                .filter(risk -> switch (risk) {
                    case INCOMPLETE_AGGREGATES -> allowsIncompleteAggregates;
                    case AGGREGATE_LOSS -> allowsAggregateLoss;
                    case REFUSALS -> allowsRefusals;
                    case MEMORY_SHORTAGE -> allowsMemoryShortage;
                    case NEW_DECISION_IDS -> allowsNewDecisionIds;
                    case EVENT_LOSS -> allowsEventLoss;
                })
                .collect(Collectors.toSet());
    }

    /** The metadata group assumes the worst about stored events, so it is told which risks they have ruled out. */
    private Set<SchemaRisk> listWaivedRisks(SchemaEffects effects) {
        return Stream.concat(listAllowedRisks().stream(), effects.listExcludedRisks().stream())
                .collect(Collectors.toSet());
    }

    private static Schema parseSuccessor(
            Schema current, SchemaSource source, String sourceName, SuccessorRules rules, boolean isJson) {
        int byteCount = source.text().getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > Limits.MAX_SCHEMA_BYTES) {
            throw new IllegalArgumentException(
                    "%s has %s bytes, above the limit of %s".formatted(sourceName, byteCount, Limits.MAX_SCHEMA_BYTES));
        }
        try {
            return current.parseSuccessor(source, sourceName, rules);
        } catch (SchemaException mistake) {
            SchemaCommand.printMistake(mistake, isJson);
            throw mistake;
        }
    }

    /** Returns the unused memory budget of the fullest zone whose nodes all answered. */
    private static long findFreeMemoryBytes(ClusterStatus status) {
        return status.nodes().stream().collect(Collectors.groupingBy(ClusterStatus.Node::zone)).values().stream()
                .filter(nodes -> nodes.stream().allMatch(node -> node.counters().containsKey(BUDGET_COUNTER)))
                .mapToLong(nodes -> nodes.stream()
                        .map(ClusterStatus.Node::counters)
                        .mapToLong(counters -> counters.getOrDefault(BUDGET_COUNTER, 0L)
                                - counters.getOrDefault("native_memory_bytes", 0L))
                        .sum())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Only a report from after every backfill has ended reflects all their deltas. */
    private static boolean needsBackfill(VelocityClient client, SchemaState state) {
        return (!state.sources().getLast().backfills() || state.findActivity(true) == null)
                && SchemaState.readState(client).hasIncompleteAggregates();
    }

    /** Returns a report from after every partition finished, which therefore reflects all their deltas. */
    private static SchemaState waitForVersion(VelocityClient client, long version, boolean backfills) {
        long startNanos = System.nanoTime();
        long nextReportNanos = startNanos + PROGRESS_INTERVAL.toNanos();
        boolean wasFinished = false;
        while (true) {
            String activity;
            try {
                SchemaState state = SchemaState.readState(client);
                activity = state.latest().getVersion() < version
                        ? "waiting for version %s to reach the nodes".formatted(version)
                        : state.findActivity(backfills);
                if (wasFinished && activity == null) {
                    return state;
                }
            } catch (VelocityException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
                activity =
                        "version %s is recorded; waiting for the cluster: %s".formatted(version, failure.getMessage());
            }
            wasFinished = activity == null;
            if (activity != null && System.nanoTime() >= nextReportNanos) {
                System.err.println(activity);
                nextReportNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            }
            // Each poll copies the metadata, so a long backfill is polled less often.
            long elapsedNanos = System.nanoTime() - startNanos;
            LockSupport.parkNanos(Math.clamp(elapsedNanos / 20, POLL_INTERVAL.toNanos(), PROGRESS_INTERVAL.toNanos()));
        }
    }
}
