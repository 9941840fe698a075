package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.data.SampleOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.config.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity schema}. */
@Command(
        name = "schema",
        description = "Show, check or change the schema.",
        subcommands = {
            SchemaCommand.Show.class,
            SchemaCommand.Check.class,
            SchemaApplyCommand.class,
            SchemaRollbackCommand.class
        })
public final class SchemaCommand {
    private SchemaCommand() {}

    /** The text output is a valid schema file. */
    @Command(name = "show", description = "Print the cluster's schema, and its incomplete aggregates as comments.")
    static final class Show extends ClientCommand {
        @Option(
                names = "--schema-version",
                paramLabel = "N",
                description = "Print an earlier version (default: the latest).")
        private @Nullable Integer version;

        @Override
        protected Output sendRequests(VelocityClient client) {
            SchemaState state = SchemaState.readState(client);
            long latestVersion = state.latest().getVersion();
            SchemaReport report = new SchemaReport(version == null ? latestVersion : version);
            String text = state.getText(report.getVersion(), "--schema-version");
            if (report.getVersion() == latestVersion) {
                report.addProgress(state);
            }
            report.getJson().put("text", text);
            String comments = "schema version %s\n%s".formatted(report.getVersion(), report.getText());
            return new Output(report.getJson().toString(), comments.replaceAll("(?m)^", "# ") + text);
        }
    }

    @Command(name = "check", description = "Validate a schema file without a cluster.")
    static final class Check implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "The schema.")
        private Path file = Path.of("");

        @Option(names = "--previous", paramLabel = "F", description = "Also check that FILE can follow the schema F.")
        private @Nullable Path previousFile;

        @Mixin
        private SampleOptions sample = new SampleOptions();

        @Option(names = "--json", description = "Print the result as JSON.")
        private boolean isJson;

        @Override
        public Integer call() {
            ObjectNode json = JsonNodeFactory.instance.objectNode().put("valid", true);
            String text = file + " is valid\n";
            try {
                if (previousFile == null) {
                    text += sample.describeMemory(Schema.parse(readFile(file), file.toString()), json);
                } else {
                    Schema previous = Schema.parse(readFile(previousFile), previousFile.toString());
                    Schema next = previous.parseSuccessor(new SchemaSource(readFile(file), false), file.toString());
                    text += SchemaReport.describeChanges(new SchemaChanges(previous, next, List.of()), false, json);
                    text += sample.describeMemory(next, json);
                }
            } catch (SchemaException mistake) {
                printMistake(mistake, isJson);
                throw mistake;
            }
            new ClientCommand.Output(json.toString(), text).printResult(isJson);
            return ExitCode.OK;
        }
    }

    /** The message also goes to standard error, as that of every failed command does. */
    static void printMistake(SchemaException mistake, boolean isJson) {
        if (isJson) {
            System.out.println(JsonNodeFactory.instance
                    .objectNode()
                    .put("valid", false)
                    .put("line", mistake.getLine())
                    .put("error", mistake.getMessage()));
        }
    }

    static String readFile(Path file) {
        try {
            return TextFiles.readText(file);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read %s as UTF-8 text".formatted(file), failure);
        }
    }
}
