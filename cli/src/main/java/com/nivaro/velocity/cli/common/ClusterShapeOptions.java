package com.nivaro.velocity.cli.common;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.server.config.TextFiles;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that create a local cluster. */
public final class ClusterShapeOptions {
    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "A multiple of 3 (default: 3). A higher number grows a cluster.")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Node i uses port P + 2(i - 1), and the next for HTTP (default: free ports).")
    private @Nullable Integer basePort;

    @Option(names = "--schema", paramLabel = "F", description = "Default: examples/payments.yaml.")
    private @Nullable Path schemaFile;

    @Option(
            names = "--cpus-per-node",
            paramLabel = "N",
            description = "Pin each node to N CPUs of its own; 0: do not pin.")
    private @Nullable Integer cpusPerNode;

    @Option(names = "--shards", paramLabel = "N", description = "Shard threads per node (default: from the CPUs).")
    private @Nullable Integer shardCount;

    @Option(names = "--partitions", paramLabel = "N", description = "Default: shards x nodes, at least 6.")
    private @Nullable Integer partitionCount;

    @Option(names = "--tls", negatable = true, description = "Use TLS, with a CA that is generated for the cluster.")
    private @Nullable Boolean usesTls;

    @Option(
            names = "--auth",
            negatable = true,
            description = "Require credentials, and generate one for an admin. Implies --tls.")
    private @Nullable Boolean usesAuthentication;

    /** Checks the schema, which cannot be replaced once the cluster exists. */
    public ClusterSettings getSettings() {
        if (schemaFile != null) {
            try {
                Schema.parse(TextFiles.readText(schemaFile), schemaFile.toString());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        return getUncheckedSettings();
    }

    /** For a cluster that exists, whose schema file may have a mistake that release 0.1.0 accepted. */
    public ClusterSettings getUncheckedSettings() {
        return new ClusterSettings(
                nodeCount,
                basePort,
                schemaFile,
                cpusPerNode,
                shardCount,
                partitionCount,
                null,
                (usesTls == null && Objects.equals(usesAuthentication, true)) ? usesAuthentication : usesTls,
                usesAuthentication);
    }
}
