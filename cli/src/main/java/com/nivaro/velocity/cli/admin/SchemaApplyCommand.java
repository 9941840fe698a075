package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.SchemaChanges;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SchemaException;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity schema apply}. */
@Command(name = "apply", description = "Make FILE the cluster's schema, and wait until every partition uses it.")
final class SchemaApplyCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Parameters(paramLabel = "FILE", description = "The whole new schema.")
    private Path file = Path.of("");

    @Option(names = "--dry-run", description = "Print the changes and their memory cost, and make none.")
    private boolean isDryRun;

    @Option(names = "--backfill", description = "Fill the incomplete aggregates from stored events, and wait for that.")
    private boolean backfills;

    @Option(names = "--no-wait", description = "Return once the version is recorded. The rest continues by itself.")
    private boolean returnsAtOnce;

    @Override
    protected Output sendRequests(VelocityClient client) {
        SchemaSource source = readSource();
        List<SchemaProgress> partitions = client.getSchemaProgress();
        Schema current = Schema.parseHistory(SchemaReport.readSources(client, partitions));
        Schema next = parseSuccessor(current, source);
        boolean isNew = next.getFingerprint() != current.getFingerprint()
                || (backfills && !current.getSource().backfills() && SchemaReport.hasIncompleteAggregates(partitions));
        long version = isNew ? next.getVersion() : current.getVersion();
        if (isNew) {
            client.submitMetadataCommand(
                    new MetadataCommand.ApplySchema((int) current.getVersion(), file.toString(), source), isDryRun);
        }
        String status = !isNew ? "unchanged" : isDryRun ? "compatible" : returnsAtOnce ? "recorded" : "applied";
        SchemaReport report = new SchemaReport(version, "schema version %d: %s".formatted(version, status));
        report.getJson().put("valid", true).put("status", status);
        if (isNew) {
            report.addChanges(new SchemaChanges(current, next, partitions), isDryRun || !backfills);
        }
        if (!isDryRun && !returnsAtOnce) {
            List<SchemaProgress> finalProgress = waitForVersion(client, version);
            report.addProgress(client.getSchema(), finalProgress);
        }
        return new Output(report.getJson().toString(), report.getText());
    }

    private SchemaSource readSource() {
        String text = SchemaCommand.readFile(file);
        int byteCount = text.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > Limits.MAX_SCHEMA_BYTES) {
            throw new IllegalArgumentException(
                    "%s has %d bytes, above the limit of %d".formatted(file, byteCount, Limits.MAX_SCHEMA_BYTES));
        }
        return new SchemaSource(text, backfills);
    }

    private Schema parseSuccessor(Schema current, SchemaSource source) {
        try {
            return current.parseSuccessor(source, file.toString());
        } catch (SchemaException mistake) {
            SchemaCommand.printMistake(mistake, isJson());
            throw mistake;
        }
    }

    /** Returns a report from after every partition finished, which therefore reflects all their deltas. */
    private List<SchemaProgress> waitForVersion(VelocityClient client, long version) {
        long nextReportNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
        boolean wasFinished = false;
        while (true) {
            String activity;
            try {
                List<SchemaProgress> partitions = client.getSchemaProgress();
                if (wasFinished) {
                    return partitions;
                }
                activity = findActivity(partitions, version);
                wasFinished = activity == null;
            } catch (VelocityException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
                activity =
                        "version %d is recorded; waiting for the cluster: %s".formatted(version, failure.getMessage());
            }
            if (activity != null && System.nanoTime() >= nextReportNanos) {
                System.err.println(activity);
                nextReportNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private @Nullable String findActivity(List<SchemaProgress> partitions, long version) {
        long laggingCount = partitions.stream()
                .filter(partition -> partition.version() < version)
                .count();
        if (laggingCount > 0) {
            return "%d of %d partitions have yet to apply version %d"
                    .formatted(laggingCount, partitions.size(), version);
        }
        return backfills ? SchemaReport.describeBackfill(partitions) : null;
    }
}
