package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The backup and restore commands on node processes, with TLS and credentials. */
@Tag("extended")
final class BackupCommandsTest {
    private static final String REFUND = "decide transactions refund --key c1 --event-id t1 amount=2500 --json";

    @TempDir
    Path directory;

    @Test
    void restoresOntoMoreNodesAndAllowsDecisionsOnceTheLossIsAccepted() throws IOException {
        Path source = directory.resolve("source");
        Path restored = directory.resolve("restored");
        Path target = directory.resolve("backups");
        String restore = "restore %s --nodes 6 --shards 1 --json".formatted(target);
        String secretOption = " --secret-file " + new LocalSecrets(source).getSecretFile();
        try {
            runCommand("cluster start --tls --auth --shards 1", source).getOutput();
            runCommand("append transactions --id t1 card=c1 merchant=m1 amount=2500", source)
                    .getOutput();
            runCommand(REFUND + " --idempotency-key r1", source).getOutput();
            assertThat(runCommand("restore accept --schema-is-latest", source).getOutput())
                    .startsWith("nothing to accept");
            JsonNode backup = runCommand("backup --json " + target, source).getJson();
            runCommand("append transactions --id t2 card=c1 merchant=m1 amount=1", source)
                    .getOutput();
            assertThat(runCommand(restore + secretOption, source).getError()).contains("is not empty");
            runCommand("cluster stop", source).getOutput();

            assertThat(runCommand("backup list", "--json", target).getJson().at("/backups/0/id"))
                    .isEqualTo(backup.get("id"));
            assertThat(runCommand("backup verify", "--json", target).getOutput())
                    .contains("intact");
            assertThat(runCommand("backup prune --keep 0", "--json", target).getError())
                    .contains("at least 1");
            assertThat(runCommand(restore, restored).getError()).contains("secret");
            assertThat(restored).doesNotExist();

            JsonNode result = runCommand(restore + secretOption, restored).getJson();
            assertThat(result.get("cluster_id")).isNotEqualTo(backup.get("cluster_id"));
            for (String key : List.of("card c1", "merchant m1")) {
                assertThat(runCommand("get --json transactions " + key, restored)
                                .getJson()
                                .at("/aggregates/count_5m")
                                .asInt())
                        .isEqualTo(1);
            }
            assertThat(getRefusalOfRefund(restored)).contains("restore_not_accepted", "velocity restore accept");
            assertThat(runCommand("restore accept", restored).getError())
                    .contains("--schema FILE", "--schema-is-latest");
            Path invalidSchema = Files.writeString(directory.resolve("invalid.yaml"), "streams: 1");
            CommandResult refusal = runCommand("restore accept --json --schema " + invalidSchema, restored);
            assertThat(refusal.getError()).contains("invalid.yaml");
            assertThat(refusal.output()).startsWith("{\"valid\":false");
            assertThat(getRefusalOfRefund(restored)).contains("restore_not_accepted");
            assertThat(runCommand("restore accept --schema-is-latest --json", restored)
                            .getJson()
                            .get("lost_since"))
                    .isEqualTo(backup.get("cut_time"));
            assertThat(runCommand(REFUND + " --idempotency-key r2", restored).getOutput())
                    .contains("exceeds_refundable_amount");
        } finally {
            new LocalCluster(source).deleteCluster();
            new LocalCluster(restored).deleteCluster();
        }
    }

    /** A call that has sent its binding twice cannot deny that binding, and only its repetition has the refusal's code. */
    private static String getRefusalOfRefund(Path cluster) {
        AtomicReference<String> error = new AtomicReference<>();
        Polling.waitUntil(Duration.ofMinutes(1), () -> {
            error.set(runCommand(REFUND + " --idempotency-key r2", cluster).getError());
            return !error.get().contains("its idempotency key may be bound");
        });
        return error.get();
    }
}
