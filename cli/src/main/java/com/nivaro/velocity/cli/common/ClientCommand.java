package com.nivaro.velocity.cli.common;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** A command that sends requests through a {@link VelocityClient} and prints one result. */
public abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Of a request with its retries (default: 10s).")
    private Duration timeout = Duration.ofSeconds(10);

    /** A result as the HTTP API gives it, and as text for a person. */
    public record Output(String json, String text, int exitCode) {
        public Output(String json, String text) {
            this(json, text, ExitCode.OK);
        }

        public Output(String json) {
            this(
                    json,
                    YAMLMapper.builder()
                            .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
                            .enable(YAMLWriteFeature.MINIMIZE_QUOTES)
                            .build()
                            .writeValueAsString(JsonMapper.shared().readTree(json)));
        }

        public void printResult(boolean isJson) {
            System.out.print(isJson ? json + "\n" : text);
        }
    }

    protected abstract Output sendRequests(VelocityClient client);

    protected final Duration getTimeout() {
        return timeout;
    }

    @Override
    public final Integer call() {
        try (VelocityClient client = cluster.connectClient(timeout)) {
            Output output = sendAllRequests(client);
            output.printResult(cluster.isJson());
            return output.exitCode();
        }
    }

    /** The error of a later request promises "no effect" only for that request, and not for the command. */
    private Output sendAllRequests(VelocityClient client) {
        try {
            return sendRequests(client);
        } catch (VelocityException failure) {
            throw client.hasChangedMetadata() && !failure.isOutcomeUnknown()
                    ? new VelocityException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "the cluster has recorded a change, but the command could not finish; repeat it: "
                                    + failure.getMessage())
                    : failure;
        }
    }

    public final boolean isJson() {
        return cluster.isJson();
    }

    public final @Nullable LocalCluster findLocalCluster() {
        return cluster.findLocalCluster();
    }
}
