package com.nivaro.velocity.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/velocity server}, whose class path lacks the libraries of the other commands. */
@Command(
        name = "velocity",
        version = CommandLines.VERSION,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 110,
        subcommands = ServerCommand.class)
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        System.exit(CommandLines.createCommandLine(new NodeMain()).execute(arguments));
    }
}
