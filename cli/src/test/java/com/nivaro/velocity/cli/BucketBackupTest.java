package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.objectstore.FaultyProxy;
import com.nivaro.velocity.objectstore.SeaweedServer;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The backup and restore commands with an encrypted target in a real S3-compatible server. */
@Tag("extended")
final class BucketBackupTest {
    private static final Duration LATENCY = Duration.ofMillis(200);

    @TempDir
    Path directory;

    @Test
    void backsUpThroughAFullStoreAndRestoresTheArchiveOfAKilledFollower() throws IOException, InterruptedException {
        Path source = directory.resolve("source");
        Path restored = directory.resolve("restored");
        Path key =
                Files.writeString(directory.resolve("key"), Base64.getEncoder().encodeToString(new byte[32]) + "\n");
        try (var server = new SeaweedServer(directory.resolve("server"));
                var proxy = new FaultyProxy(server.getEndpoint())) {
            String location =
                    " s3://%s/cluster/a --s3-endpoint %s".formatted(SeaweedServer.BUCKET, proxy.getEndpoint());
            String target = location + " --key-file " + key + " --json";
            runCommand("cluster start --shards 1 --partitions 3", source).getOutput();
            runCommand("append transactions --id t1 card=c1 merchant=m1 amount=2500", source)
                    .getOutput();
            assertThat(runCommand("backup" + location, source).getError()).contains("--key-file", "--no-encryption");
            JsonNode first = runCommand("backup" + target, source).getJson();
            runCommand("append transactions --id t2 card=c1 merchant=m1 amount=1", source)
                    .getOutput();

            var fileCount = new AtomicInteger();
            proxy.setFault((head, upstream) -> head.matches("(?s)PUT \\S+/files/.*") && fileCount.incrementAndGet() > 2
                    ? FaultyProxy.createError(507, "StorageFull", "The disk is full.")
                    : upstream.forwardRequest());
            assertThat(runCommand("backup" + target, source).getError())
                    .contains("cannot write s3://", "The disk is full.");
            proxy.setFault(FaultyProxy.Fault.NONE);
            assertThat(runCommand("backup list --json" + location, "--key-file", key)
                            .getJson()
                            .findValues("id"))
                    .containsExactly(first.get("id"));

            JsonNode second = runCommand("backup" + target, source).getJson();
            assertThat(second.get("copied_bytes").asLong())
                    .isLessThan(second.get("bytes").asLong());
            String archive = target.replace("cluster/a", "cluster/archive");
            followUntilCutAndKill(archive, source);
            runCommand("append transactions --id t3 card=c1 merchant=m1 amount=1", source)
                    .getOutput();
            assertThat(followUntilCutAndKill(archive, source)).doesNotContain("base");
            assertThat(runCommand("backup" + archive, source).getError()).contains("is an archive");
            runCommand("cluster stop", source).getOutput();
            assertThat(runCommand("backup prune --keep 1 --json" + location, "--key-file", key)
                            .getJson()
                            .get("deleted_ids"))
                    .containsExactly(first.get("id"));
            assertThat(runCommand("backup verify" + location, "--key-file", key).getOutput())
                    .contains("intact");

            String restore = "restore --shards 1 --secret-file " + new LocalSecrets(source).getSecretFile();
            assertThat(runCommand(restore + location, restored).getError()).contains("is encrypted");
            runCommand(restore + target, restored).getOutput();
            assertThat(countCharges(restored)).isEqualTo(2);
            new LocalCluster(restored).deleteCluster();
            runCommand(restore + archive, restored).getOutput();
            assertThat(countCharges(restored)).isEqualTo(3);
            runCommand("backup unfollow" + archive, restored).getOutput();
        } finally {
            new LocalCluster(source).deleteCluster();
            new LocalCluster(restored).deleteCluster();
        }
    }

    @Test
    void waitsForItsClusterAndIsTakenOverAndFencedAtTheLatencyOfARealBucket() throws IOException, InterruptedException {
        Path source = directory.resolve("source");
        Path restored = directory.resolve("restored");
        List<Process> followers = new ArrayList<>();
        try (var server = new SeaweedServer(directory.resolve("server"));
                var proxy = new FaultyProxy(server.getEndpoint())) {
            String archive = " s3://%s/archive --s3-endpoint %s".formatted(SeaweedServer.BUCKET, proxy.getEndpoint());
            runCommand("cluster start --shards 1 --partitions 3", source).getOutput();
            runCommand("cluster stop", source).getOutput();
            followers.add(startFollower(archive + " --no-encryption", source));
            readUntil(followers.getFirst(), "retrying: no answer");
            runCommand("cluster start", source).getOutput();
            readUntil(followers.getFirst(), "following:");

            proxy.setFault((_, upstream) -> {
                Thread.sleep(LATENCY);
                return upstream.forwardRequest();
            });
            followers.add(startFollower(archive + " --no-encryption", source));
            readUntil(followers.getFirst(), "velocity: another `velocity backup --follow` has taken over");
            readUntil(followers.getLast(), "following:");

            String restore = "restore --fence-running --shards 1" + archive;
            assertThat(runCommand(restore, restored).getError()).contains("--secret-file");
            assertThat(followers.getLast().isAlive()).isTrue();
            runCommand(restore + " --secret-file " + new LocalSecrets(source).getSecretFile(), restored)
                    .getOutput();
            readUntil(followers.getLast(), "velocity: a restore has fenced");
        } finally {
            for (Process follower : followers) {
                follower.destroyForcibly().waitFor();
            }
            new LocalCluster(source).deleteCluster();
            new LocalCluster(restored).deleteCluster();
        }
    }

    private static int countCharges(Path cluster) {
        return runCommand("get --json transactions merchant m1", cluster)
                .getJson()
                .at("/aggregates/count_5m")
                .asInt();
    }

    /** Returns what {@code backup --follow} has printed before its first cut. */
    private static String followUntilCutAndKill(String archive, Path cluster) throws IOException, InterruptedException {
        Process follower = startFollower(archive, cluster);
        try {
            return readUntil(follower, "following:");
        } finally {
            follower.destroyForcibly().waitFor();
        }
    }

    private static Process startFollower(String archive, Path cluster) throws IOException {
        var builder = new ProcessBuilder(Installation.findInstallation()
                .createToolCommand(List.of("backup --follow --directory %s%s"
                        .formatted(cluster, archive)
                        .split(" "))));
        SeaweedServer.setEnvironment(builder.environment());
        Process follower = builder.redirectErrorStream(true).start();
        CompletableFuture.delayedExecutor(4, TimeUnit.MINUTES).execute(follower::destroyForcibly);
        return follower;
    }

    /** Returns the lines before the next that starts with {@code prefix}, which must come. */
    private static String readUntil(Process follower, String prefix) throws IOException {
        var output = new StringBuilder();
        while (true) {
            String line = follower.inputReader().readLine();
            assertThat(line)
                    .as("a line with prefix=%s after: %s", prefix, output)
                    .isNotNull();
            if (line.startsWith(prefix)) {
                return output.toString();
            }
            output.append(line).append('\n');
        }
    }
}
