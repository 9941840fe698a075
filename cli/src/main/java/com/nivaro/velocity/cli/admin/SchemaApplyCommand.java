package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.SchemaSource;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity schema apply}. */
@Command(name = "apply", description = "Make FILE the cluster's schema, and wait until every partition has it.")
final class SchemaApplyCommand extends SchemaChangeCommand {
    @Parameters(paramLabel = "FILE", description = "The whole new schema.")
    private Path file = Path.of("");

    @Option(names = "--backfill", description = "Fill the incomplete aggregates from stored events, and wait for that.")
    private boolean backfills;

    @Override
    protected Output sendRequests(VelocityClient client) {
        SchemaSource source = new SchemaSource(SchemaCommand.readFile(file), backfills);
        return changeSchema(client, SchemaState.readState(client), source, file.toString(), isJson());
    }
}
