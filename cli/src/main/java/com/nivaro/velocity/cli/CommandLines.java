package com.nivaro.velocity.cli;

import com.nivaro.velocity.cli.common.PathConverter;
import com.nivaro.velocity.cli.common.StandardOutput;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Parses and runs commands. A command fails by throwing an exception, whose message is printed. */
final class CommandLines {
    static final String VERSION = "velocity 0.5.0";

    private CommandLines() {}

    static CommandLine createCommandLine(Object rootCommand) {
        return new CommandLine(rootCommand)
                .registerConverter(Duration.class, new DurationConverter())
                .registerConverter(Path.class, new PathConverter())
                .setExpandAtFiles(false)
                .setExecutionStrategy(CommandLines::executeCommand)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler(CommandLines::reportFailure);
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
