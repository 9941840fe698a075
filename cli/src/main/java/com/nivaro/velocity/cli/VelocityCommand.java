package com.nivaro.velocity.cli;

import com.nivaro.velocity.cli.admin.BackupCommand;
import com.nivaro.velocity.cli.admin.CheckpointCommand;
import com.nivaro.velocity.cli.admin.CredentialCommand;
import com.nivaro.velocity.cli.admin.NodeCommand;
import com.nivaro.velocity.cli.admin.RebalanceCommand;
import com.nivaro.velocity.cli.admin.RestoreCommand;
import com.nivaro.velocity.cli.admin.SchemaCommand;
import com.nivaro.velocity.cli.admin.StatusCommand;
import com.nivaro.velocity.cli.admin.UpgradeCommand;
import com.nivaro.velocity.cli.common.StandardOutput;
import com.nivaro.velocity.cli.data.AppendCommand;
import com.nivaro.velocity.cli.data.ConnectCommand;
import com.nivaro.velocity.cli.data.DecideCommand;
import com.nivaro.velocity.cli.data.GetCommand;
import com.nivaro.velocity.cli.data.ImportCommand;
import com.nivaro.velocity.cli.testing.BenchmarkCommand;
import com.nivaro.velocity.cli.testing.ClusterCommand;
import com.nivaro.velocity.cli.testing.DemoCommand;
import com.nivaro.velocity.cli.testing.FaultTestCommand;
import com.nivaro.velocity.cli.testing.LoadCommand;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/velocity}. A command fails by throwing an exception, whose message is printed. */
@Command(
        name = "velocity",
        description = "Exact per-key window aggregates and check-then-act decisions, replicated over three zones.",
        version = "velocity 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 110,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            AppendCommand.class,
            GetCommand.class,
            DecideCommand.class,
            ImportCommand.class,
            ConnectCommand.class,
            StatusCommand.class,
            SchemaCommand.class,
            CheckpointCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            NodeCommand.class,
            RebalanceCommand.class,
            UpgradeCommand.class,
            CredentialCommand.class,
            LoadCommand.class,
            BenchmarkCommand.class,
            FaultTestCommand.class,
            HelpCommand.class,
        })
public final class VelocityCommand {
    private VelocityCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new VelocityCommand())
                .registerConverter(Duration.class, new DurationConverter())
                .setExpandAtFiles(false)
                .setExecutionStrategy(VelocityCommand::executeCommand)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler(VelocityCommand::reportFailure);
    }

    private static int executeCommand(ParseResult parseResult) {
        // The JVM replaces the bytes that it cannot decode, which would merge distinct keys.
        if (parseResult.originalArgs().stream().anyMatch(argument -> argument.contains("\ufffd"))) {
            throw new ParameterException(
                    parseResult.commandSpec().commandLine(),
                    "an argument is not valid %s; convert it, or set LC_ALL to an installed locale with its encoding"
                            .formatted(System.getProperty("native.encoding")));
        }
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        try {
            StandardOutput.requireWritten("the command has run, but its output is lost");
            return exitCode;
        } catch (IllegalStateException failure) {
            return reportFailure(failure, parseResult.commandSpec().commandLine(), parseResult);
        }
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        if (command.getParseResult() != null
                && command.getParseResult().originalArgs().isEmpty()) {
            command.usage(command.getErr());
        } else {
            command.getErr()
                    .printf(
                            "velocity: %s (see `%s --help`)%n",
                            exception.getMessage(), command.getCommandSpec().qualifiedName());
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception exception, CommandLine command, ParseResult unusedParseResult) {
        command.getErr().println("velocity: " + describeFailure(exception));
        if (System.getenv("VELOCITY_STACK_TRACE") != null) {
            exception.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || (failure instanceof UncheckedIOException
                        && String.valueOf(cause).equals(failure.getMessage()));
        if (isWrapper && cause != null) {
            return describeFailure(cause);
        }
        String message = failure.getMessage();
        return switch (failure) {
            case VelocityException refusal -> refusal.getCode().getExternalName() + ": " + message;
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "permission denied for " + denied.getFile();
            case UncheckedIOException _ when cause instanceof IOException -> message + ": " + describeFailure(cause);
            default -> message == null ? failure.toString() : message;
        };
    }
}
