package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.state.RecordLosses;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity restore accept}. */
@Command(
        name = "accept",
        description =
                "Allow decisions and Kafka connectors after a restore, a rollback of two disks or a loss of records, or connectors after a loss of the metadata."
                        + " A decision made after the backup can be approved again.")
final class RestoreAcceptCommand extends ClientCommand {
    @Option(names = "--schema", paramLabel = "FILE", description = "First apply the latest schema, which is in FILE.")
    private @Nullable Path schemaFile;

    @Option(names = "--schema-is-latest", description = "Confirm that the cluster has the latest schema.")
    private boolean isSchemaLatest;

    @Override
    protected Output sendRequests(VelocityClient client) {
        if (isSchemaLatest == (schemaFile != null)) {
            throw new IllegalArgumentException(
                    "the cluster may have lost schema versions, and Kafka connectors would then store records without their fields;"
                            + " give either --schema FILE with the latest schema, or --schema-is-latest if `velocity schema show` prints it");
        }
        // Read first, so that the acceptance does not cover a loss that takes the applied schema again.
        long lossCount = client.refreshSchema(getTimeout()).lossCount();
        String text = schemaFile == null ? "" : applySchema(client, schemaFile);
        SchemaDescriptor schema = client.refreshSchema(getTimeout());
        if (schema.lossCount() != lossCount) {
            throw new IllegalStateException("the metadata was lost again during this command; repeat it");
        }
        List<String> recordLosses = listRecordLosses(client);
        Instant lostSince = client.acceptRestore(schema).orElse(null);
        boolean hasLoss = lostSince != null || lossCount > 0 || !recordLosses.isEmpty();
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("status", hasLoss ? "accepted" : "nothing_lost")
                .put("schema_version", schema.version());
        text += hasLoss
                ? "accepted schema version %s as the latest%n".formatted(schema.version())
                : "nothing to accept: the cluster was not restored from a backup, and has not lost its metadata%n"
                        .formatted();
        if (lostSince != null) {
            json.put("lost_since", lostSince.toEpochMilli());
            text += "accepted the loss of the writes between %s and the restore%n".formatted(lostSince);
        }
        for (String loss : recordLosses) {
            json.withArrayProperty("record_losses").add(loss);
            text += "accepted a loss of records in %s%n".formatted(loss);
        }
        return new Output(json.toString(), text);
    }

    /** Describes those that the partitions have logged, which the acceptance covers. */
    private static List<String> listRecordLosses(VelocityClient client) {
        return client.getStatus().partitions().stream()
                .flatMap(partition -> partition.replicas().stream()
                        .map(ClusterStatus.Replica::problem)
                        .filter(problem -> problem.startsWith(RecordLosses.PROBLEM_PREFIX)
                                && !problem.contains("upgrade finalize"))
                        .map(problem -> "partition %s: %s"
                                .formatted(
                                        partition.partition(),
                                        problem.substring(RecordLosses.PROBLEM_PREFIX.length(), problem.indexOf(';')))))
                .toList();
    }

    private String applySchema(VelocityClient client, Path file) {
        SchemaSource source = new SchemaSource(SchemaCommand.readFile(file), false);
        try {
            return new SchemaApplyCommand()
                    .changeSchema(client, SchemaState.readState(client), source, file.toString(), isJson())
                    .text();
        } catch (VelocityException refusal) {
            throw refusal.getCode() != ErrorCode.INVALID_INPUT
                    ? refusal
                    : new VelocityException(
                            ErrorCode.INVALID_INPUT,
                            refusal.getMessage()
                                    + "; to give options, run `velocity schema apply`, and then this command with --schema-is-latest");
        }
    }
}
