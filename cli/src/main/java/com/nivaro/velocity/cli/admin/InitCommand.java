package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand.Output;
import com.nivaro.velocity.cli.common.ClusterOptions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code velocity cluster init}. */
@Command(
        name = "init",
        description = "Create a new cluster from running nodes that all have empty disks. If any node has data,"
                + " nothing changes.")
public final class InitCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--timeout", paramLabel = "DURATION", description = "For all nodes to start (default: 60s).")
    private Duration timeout = Duration.ofSeconds(60);

    @Override
    public void run() {
        boolean isCreated = cluster.createClientBuilder(timeout).initializeCluster();
        new Output(
                        JsonNodeFactory.instance
                                .objectNode()
                                .put("status", isCreated ? "created" : "exists")
                                .toString(),
                        isCreated
                                ? "created the cluster\n"
                                : "the cluster already exists, so nothing was changed; see `velocity status`\n")
                .printResult(cluster.isJson());
    }
}
