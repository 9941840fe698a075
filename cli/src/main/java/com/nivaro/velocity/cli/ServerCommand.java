package com.nivaro.velocity.cli;

import com.nivaro.velocity.server.Node;
import com.nivaro.velocity.server.threads.HeapLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code velocity server}. */
@Command(name = "server", description = "Run one node in the foreground. On SIGTERM it hands its partitions over.")
final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "F", required = true, description = "The node's configuration file.")
    private Path configFile = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        HeapLimits.setDefaultSoftLimit();
        Node node = Node.start(configFile);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAndExit(node), "shutdown"));
        Thread.currentThread().join();
        return ExitCode.OK;
    }

    // The JVM would report a requested stop as a failure, with status 143.
    private static void closeAndExit(Node node) {
        node.close();
        Runtime.getRuntime().halt(ExitCode.OK);
    }
}
