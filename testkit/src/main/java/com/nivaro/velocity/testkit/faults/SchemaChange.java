package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Runs {@code schema apply} or {@code schema rollback}, and repeats it once if a fault makes it fail. */
final class SchemaChange implements Operation {
    private final NodeSupervisor supervisor;
    private final ClusterProbe probe;
    private final Object[] arguments;
    private final Predicate<String> isExpectedText;
    private final boolean backfills;
    private final int previousVersion;
    private final OperatorCommand command;

    private SchemaChange(
            FaultTarget target, Predicate<String> isExpectedText, boolean backfills, List<Object> arguments)
            throws IOException {
        supervisor = target.supervisor();
        probe = target.probe();
        this.isExpectedText = isExpectedText;
        this.backfills = backfills;
        List<Object> allArguments = new ArrayList<>(arguments);
        allArguments.addAll(List.of("--directory", target.getCluster().getDirectory()));
        this.arguments = allArguments.toArray();
        previousVersion = probe.getSchemaTexts().size();
        command = new OperatorCommand(supervisor, this.arguments);
    }

    static SchemaChange startApply(FaultTarget target, String schemaText, boolean backfills) throws IOException {
        Path file = Files.writeString(target.getCluster().getDirectory().resolve("next-schema.yaml"), schemaText);
        return new SchemaChange(
                target,
                schemaText::equals,
                backfills,
                backfills ? List.of("schema", "apply", file, "--backfill") : List.of("schema", "apply", file));
    }

    /** Names the version, because a rollback to the previous one cannot be repeated. */
    static SchemaChange startRollback(FaultTarget target, int version) throws IOException {
        List<String> texts = target.probe().getSchemaTexts();
        return new SchemaChange(
                target,
                text -> RollbackModel.isRollbackResult(text, texts.get(version - 1), texts.getLast()),
                /* backfills= */ true,
                List.of("schema", "rollback", "--schema-version", version));
    }

    @Override
    public boolean isStarting() {
        return command.isStarting();
    }

    @Override
    public boolean isRunning() {
        return command.isRunning();
    }

    @Override
    public String finishOperation() throws IOException {
        Duration timeout = probe.getRecoveryTimeout();
        if (command.waitForExit(timeout)) {
            return checkResult(command.waitForResult(timeout));
        }
        String error = command.getLastErrorLine();
        if (!error.contains(ErrorCode.OUTCOME_UNKNOWN.getExternalName())
                && probe.getSchemaTexts().size() > previousVersion) {
            throw new IllegalStateException("a schema version was recorded, although the command ended with " + error);
        }
        return "%s, repeated after \"%s\""
                .formatted(checkResult(OperatorCommand.runCommand(supervisor, timeout, arguments)), error);
    }

    private String checkResult(JsonNode result) {
        boolean isComplete = result.path("incomplete").isEmpty()
                && result.path("awaited").isEmpty()
                && result.path("pending_version").isNull();
        if (backfills && !isComplete) {
            throw new IllegalStateException("the backfill has left incomplete aggregates: " + result);
        }
        List<String> texts = probe.getSchemaTexts();
        if (!isExpectedText.test(texts.getLast()) || texts.size() > previousVersion + 1) {
            throw new IllegalStateException("after version %s and the result %s, the latest is version %s:%n%s"
                    .formatted(previousVersion, result, texts.size(), texts.getLast()));
        }
        return "version %s %s"
                .formatted(result.path("version"), result.path("status").asString());
    }

    @Override
    public void close() {
        command.close();
    }
}
