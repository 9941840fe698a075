package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.archive.ArchiveEnd;
import com.nivaro.velocity.server.archive.ArchiveFollower;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A continuous archive of an in-process cluster, in a directory. */
@Tag("extended")
final class ArchiveTest {
    @TempDir
    Path directory;

    @Test
    void restoresACutFromUnderLoadAfterTheFollowerAndTheStoreAndANodeHaveFailed() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            PaymentTraffic traffic = new PaymentTraffic(fixture.client);
            Set<Integer> requiredRefunds;
            long cutMillis;
            try (traffic) {
                try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                    follower.waitForCut();
                }
                // The entries since then must stay in the log although a checkpoint covers them.
                traffic.waitForRefunds(100);
                fixture.client.checkpoint();
                try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                    follower.waitForCut();
                    follower.setStoreDown(true);
                    waitUntil(
                            "the follower reports the store",
                            () -> follower.messages.contains("retrying: the store is down"));
                    waitUntil("the status reports the lag", () -> isBehind(fixture.client));
                    traffic.waitForRefunds(100);
                    follower.setStoreDown(false);
                    waitUntil("the archive has caught up", () -> !isBehind(fixture.client));
                    fixture.cluster.stopNode(2);
                    requiredRefunds = traffic.waitForRefunds(100);
                    cutMillis = follower.waitForCut();
                    follower.waitForCut();
                    assertThat(follower.messages)
                            .contains("retrying: the store is down")
                            .noneMatch(message -> message.contains("base"));
                }
            }
            fixture.cluster.stopAllNodes();

            Instant until = Instant.ofEpochMilli(cutMillis);
            assertThat(fixture.openArchive(until, Fencing.NONE).getSummary().cutTime())
                    .isEqualTo(until);
            assertThat(new StoredBackups(fixture.target).verifyBackups(null).problems())
                    .isEmpty();
            try (InProcessCluster restored = fixture.restoreCluster(until, Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                traffic.assertConsistent(client, requiredRefunds);
                assertThat(isBehind(client)).isFalse();
            }

            var newest = (ArchiveHeader.Entries) new ArchiveLog(new DirectoryStore(fixture.target))
                    .findNewest()
                    .body();
            Path object = fixture.target.resolve(
                    "log/" + String.format(Locale.ROOT, "%016d", newest.base().firstSequence()));
            Files.delete(object);
            assertThat(new StoredBackups(fixture.target).verifyBackups(null).problems())
                    .containsExactly(object + " is missing");
            assertThatThrownBy(() -> fixture.restoreCluster(until, Fencing.NONE))
                    .hasMessage(object + " is missing");
        }
    }

    @Test
    void fencesTheOldClusterAndLetsOnlyTheRestoredOneContinue() throws Exception {
        try (var fixture = new ArchiveFixture(directory);
                var follower = new RunningFollower(fixture.cluster, fixture.target)) {
            fixture.client.append(STREAM, PaymentTraffic.createCharge(1));
            follower.waitForCut();
            assertThatThrownBy(() -> fixture.openArchive(null, Fencing.IF_STOPPED))
                    .hasMessageContaining("--fence-running");
            assertThatThrownBy(() -> new StoredBackups(fixture.target).pruneBackups(1))
                    .hasMessageContaining("is an archive");

            try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.ALWAYS);
                    VelocityClient client = restored.connectClient()) {
                assertThat(follower.waitForFailure()).hasMessageContaining("a restore has fenced the archive");
                assertRefused(fixture.cluster, fixture.target, "has been fenced by a restore");
                assertRefused(restored, directory.resolve("other"), "the cluster has another archive");

                try (var successor = new RunningFollower(restored, fixture.target)) {
                    assertThat(client.append(STREAM, PaymentTraffic.createCharge(1))
                                    .isDuplicate())
                            .isTrue();
                    successor.waitForCut();
                    assertThat(fixture.openArchive(null, Fencing.NONE)
                                    .getSummary()
                                    .clusterId())
                            .isEqualTo(client.getLayout().getClusterId());
                    assertRefused(fixture.cluster, fixture.target, "belongs to cluster_id");

                    ArchiveEnd.endArchive(client, new DirectoryStore(fixture.target));
                    assertThat(successor.waitForFailure()).hasMessageContaining("has ended the archive");
                }
                try (var moved = new RunningFollower(restored, directory.resolve("other"))) {
                    moved.waitForCut();
                }
            }
        }
    }

    @Test
    void takesANewBaseAfterAGapAndPrunesWhatNoCutNeeds() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            long firstCutMillis;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                firstCutMillis = follower.waitForCut();
            }
            PaymentTraffic traffic = new PaymentTraffic(fixture.client);
            Set<Integer> requiredRefunds;
            try (traffic) {
                requiredRefunds = traffic.waitForRefunds(100);
            }
            // A replica that has restarted serves no entry of its checkpoint.
            fixture.client.checkpoint();
            fixture.cluster.stopAllNodes();
            fixture.cluster.startAllNodes();

            var log = new ArchiveLog(new DirectoryStore(fixture.target));
            try (var follower =
                    new RunningFollower(fixture.cluster, fixture.target, Duration.ZERO, Duration.ofMinutes(1), 1)) {
                follower.waitForCut();
                assertThat(follower.messages).anyMatch(message -> message.contains("no longer have the entries"));
                waitUntil(
                        "the first base's log is pruned",
                        () -> Files.notExists(fixture.target.resolve("log/0000000000000003")));
            }
            fixture.cluster.stopAllNodes();

            assertThat(log.listObjects()).containsKey(1L);
            assertThat(new StoredBackups(fixture.target).listBackups(_ -> {}))
                    .allMatch(backup -> backup.cutTime().toEpochMilli() > firstCutMillis);
            assertThatThrownBy(() -> fixture.openArchive(Instant.ofEpochMilli(firstCutMillis), Fencing.ALWAYS))
                    .hasMessageContaining("holds no cut from until=");
            try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.ALWAYS);
                    VelocityClient client = restored.connectClient()) {
                traffic.assertConsistent(client, requiredRefunds);
            }
        }
    }

    @Test
    void writesCutsWhileTheFollowerStaysBehind() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            PaymentTraffic traffic;
            Set<Integer> requiredRefunds;
            // A barrier reads one page, and the log grows by more than two before each object.
            try (var follower = new RunningFollower(
                    fixture.cluster,
                    fixture.target,
                    backup -> new ArchiveFollower.Options(
                            backup, Duration.ofHours(1), Duration.ofHours(1), Long.MAX_VALUE, 1024))) {
                follower.waitForCut();
                var hasStopped = new CompletableFuture<Boolean>();
                var mayContinue = new CompletableFuture<Boolean>();
                follower.setObjectListener(() -> {
                    hasStopped.complete(true);
                    mayContinue.join();
                    appendLargeEvents(fixture.client);
                });
                traffic = new PaymentTraffic(fixture.client);
                try (traffic) {
                    long requiredMillis;
                    try {
                        waitUntil("the follower has stopped", hasStopped::isDone);
                        requiredRefunds = traffic.waitForRefunds(100);
                        requiredMillis = System.currentTimeMillis();
                    } finally {
                        mayContinue.complete(true);
                    }
                    follower.waitForCutAfter(requiredMillis);
                }
            }
            fixture.cluster.stopAllNodes();

            try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.ALWAYS);
                    VelocityClient client = restored.connectClient()) {
                traffic.assertConsistent(client, requiredRefunds);
            }
        }
    }

    /** Adds about 1 MiB to the log of one partition. */
    private static void appendLargeEvents(VelocityClient client) {
        Stream.generate(() -> Event.withId(UUID.randomUUID().toString().repeat(3) + "x".repeat(140))
                        .with("card", "large")
                        .with("merchant", UUID.randomUUID() + "m".repeat(210))
                        .with("amount", 1))
                .limit(2_000)
                .map(event -> client.appendAsync(STREAM, event).exceptionally(_ -> null))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static boolean isBehind(VelocityClient client) {
        return client.getStatus().problems().stream().anyMatch(problem -> problem.startsWith("the archive is"));
    }

    private static void assertRefused(InProcessCluster cluster, Path target, String expectedMessage)
            throws IOException {
        try (var follower = new RunningFollower(cluster, target)) {
            assertThat(follower.waitForFailure()).hasMessageContaining(expectedMessage);
        }
    }
}
