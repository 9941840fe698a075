package com.nivaro.velocity.cli;

import com.nivaro.velocity.server.Node;
import com.nivaro.velocity.server.StoredLevels;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.threads.HeapLimits;
import com.nivaro.velocity.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code velocity server}. */
@Command(name = "server", description = "Run one node in the foreground. On SIGTERM it hands its partitions over.")
final class ServerCommand implements Callable<Integer> {
    /** A node can own partitions shortly before its start ends, but can also wait for its cluster without limit. */
    private static final long START_TIMEOUT_SECONDS = 3;

    @Option(names = "--config", paramLabel = "F", required = true, description = "The node's configuration file.")
    private Path configFile = Path.of("");

    @Option(
            names = "--convert-data",
            description =
                    "First convert data of feature level 1, as of release 0.1.0 or 0.2.0. Stop all nodes before. It cannot be undone.")
    private boolean convertsData;

    @Override
    public Integer call() throws IOException, InterruptedException {
        HeapLimits.setDefaultSoftLimit();
        NodeConfig config = NodeConfig.load(configFile);
        if (convertsData) {
            StoredLevels.convertData(config);
        }
        CompletableFuture<@Nullable Node> startedNode = new CompletableFuture<>();
        Thread shutdownHook = new Thread(() -> closeAndExit(startedNode), "shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            startedNode.complete(Node.start(config, WarmUp.fromSystemProperty()));
        } finally {
            if (!startedNode.isDone()) {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
        }
        Thread.currentThread().join();
        return ExitCode.OK;
    }

    // The JVM would report a requested stop as a failure, with status 143.
    private static void closeAndExit(CompletableFuture<@Nullable Node> startedNode) {
        Node node = startedNode
                .completeOnTimeout(null, START_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        if (node == null) {
            LoggerFactory.getLogger(ServerCommand.class).info("the node has stopped before the end of its start");
        } else {
            node.close();
        }
        Runtime.getRuntime().halt(ExitCode.OK);
    }
}
