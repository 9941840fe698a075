package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades real nodes of the previous release, while that release's load generator and Java client use them. */
@Tag("extended")
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseUpgradeTest {
    private static final Path RELEASE_DIRECTORY = Path.of("../target/previous-release");
    private static final int RELEASE_LEVEL = 3;
    private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private Installation release;
    private LocalCluster cluster;
    private Process client;
    private CompletableFuture<Void> load = CompletableFuture.completedFuture(null);
    private volatile boolean isLoadStopped;

    @BeforeEach
    void startReleasedCluster() throws IOException {
        assumeTrue(Files.exists(RELEASE_DIRECTORY), "compatibility/build-previous-release has not run");
        release = Installation.buildCheckout(RELEASE_DIRECTORY);
        cluster = new LocalCluster(directory);
        runReleasedCommand("cluster start --shards 1");
        List<String> command = Programs.createJavaCommand(
                List.of("--enable-native-access=ALL-UNNAMED"),
                release.classPath(),
                "../compatibility/client/ContinuousClient.java");
        command.add(cluster.getServers());
        client = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        load = CompletableFuture.runAsync(() -> {
            while (!isLoadStopped) {
                runReleasedCommand(
                        "load --rate 1000 --duration 15s --warmup 0s --set ramp_up=1s --set connection_count=3");
            }
        });
    }

    @AfterEach
    void deleteCluster() {
        isLoadStopped = true;
        if (client != null) {
            client.destroyForcibly();
        }
        if (cluster != null) {
            cluster.deleteCluster();
        }
    }

    @Test
    void servesTheReleasedClientThroughAnUpgradeARollbackAndAFinalization() throws IOException, InterruptedException {
        Installation currentBuild = Installation.findInstallation();
        waitForClientProgress();
        replaceNodes(currentBuild, false);
        assertThat(fetchActiveLevel()).isEqualTo(RELEASE_LEVEL);
        replaceNodes(release, true);
        assertThat(fetchActiveLevel()).isEqualTo(RELEASE_LEVEL);
        replaceNodes(currentBuild, true);

        runCommand("upgrade finalize", directory).getOutput();
        assertThat(fetchActiveLevel()).isEqualTo(FeatureRange.CURRENT_BUILD.maxLevel());
        waitForClientProgress();
        replaceNodes(currentBuild, false);

        isLoadStopped = true;
        load.join();
        client.getOutputStream().close();
        assertThat(client.waitFor()).as("exit status of ContinuousClient").isZero();
    }

    /** Restarts each node with {@code installation}, which then loads a checkpoint and a log of the replaced build. */
    private void replaceNodes(Installation installation, boolean killsSecondNode)
            throws IOException, InterruptedException {
        runCommand("checkpoint", directory).getOutput();
        for (LocalNode node : cluster.getNodes()) {
            if (killsSecondNode && node.id() == 2) {
                cluster.killNode(node.id());
            } else {
                cluster.stopNode(node.id());
            }
            waitForClientProgress();
            new LocalCluster(directory, installation).startNode(node.id());
            cluster.waitUntilServing();
            waitUntilHealthy();
            waitForClientProgress();
        }
    }

    private void waitUntilHealthy() throws InterruptedException {
        long startNanos = System.nanoTime();
        try (VelocityClient operator = cluster.connectClient(HEALTH_TIMEOUT)) {
            for (ClusterStatus status = operator.getStatus(); !status.isHealthy(); status = operator.getStatus()) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as("time with the problems %s", status.problems())
                        .isLessThan(HEALTH_TIMEOUT);
                Thread.sleep(Duration.ofMillis(200));
            }
        }
    }

    private void waitForClientProgress() throws IOException {
        if (load.isDone()) {
            load.join();
        }
        client.outputWriter(UTF_8).append('\n').flush();
        assertThat(client.inputReader(UTF_8).readLine()).startsWith("completed_cards=");
    }

    private int fetchActiveLevel() {
        try (VelocityClient operator = cluster.connectClient(Duration.ofSeconds(30))) {
            return operator.getMetadata().featureLevels().activeLevel();
        }
    }

    private void runReleasedCommand(String arguments) {
        List<String> allArguments = Stream.concat(
                        Stream.of(arguments.split(" ")), Stream.of("--directory", directory.toString()))
                .toList();
        Programs.runProgram(release.createToolCommand(allArguments).toArray(String[]::new));
    }
}
