package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createCharge;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createRefund;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.archive.ArchiveEnd;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.TargetProof;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive that has acknowledged a refund, and a copy of it from before that refund. */
@Tag("extended")
final class ArchiveProofTest {
    @TempDir
    Path directory;

    private ArchiveFixture fixture;
    private ArchiveLog log;
    private Path copy;
    private long lastCopiedSequence;

    @BeforeEach
    void refundAfterACopy() throws IOException {
        fixture = new ArchiveFixture(directory);
        log = new ArchiveLog(new DirectoryStore(fixture.target));
        fixture.archiveAllDecisions();
        fixture.client.append(STREAM, createCharge(1));
        try (var follower = startFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
        }
        copy = ArchiveFixture.copyTarget(fixture.target, directory.resolve("copy"));
        lastCopiedSequence = log.findNewest().sequence();
        try (var follower = startFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
            assertThat(fixture.client.decide(STREAM, createRefund(1, 1)).approved())
                    .isTrue();
        }
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void resumesNoRefundFromACopyAtTheSamePath() throws IOException {
        fixture.replaceTarget(copy);
        assertRefundWaitsForAcceptance();
    }

    @Test
    void resumesNoRefundAfterTheLossOfTheNewestObjects() throws IOException {
        for (long sequence :
                log.listObjects(lastCopiedSequence + 1, Long.MAX_VALUE).keySet()) {
            Files.delete(Path.of(log.formatLocation(sequence)));
        }
        assertRefundWaitsForAcceptance();
    }

    @Test
    void resumesNoRefundFromACopyOfAFencedArchive() throws IOException {
        assertThat(fixture.openArchive(null, Fencing.ALWAYS).resumesDecisions()).isTrue();
        fixture.replaceTarget(ArchiveFixture.copyTarget(fixture.target, directory.resolve("fenced")));
        assertRefundWaitsForAcceptance();
    }

    @Test
    void continuesAfterADamagedNewestObjectWithANewBase() throws IOException {
        long damagedSequence = log.findNewest().sequence();
        Files.write(Path.of(log.formatLocation(damagedSequence)), new byte[100]);
        assertThat(log.findNewest().latestCut().isComplete()).isFalse();

        try (var follower = startFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
            assertThat(follower.messages).anyMatch(message -> message.matches("base .* is complete.*"));
        }
        assertThat(fixture.openArchive(null, Fencing.ALWAYS).resumesDecisions()).isTrue();
    }

    @Test
    void continuesItsOwnArchiveAfterDamageToTheRecordOfItsAdoption() throws IOException {
        Files.writeString(fixture.target.resolve("follower/marker-id"), "damaged");
        try (var follower = startFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
        }
        assertThat(new TargetProof(log.store()).isCopy()).isFalse();
    }

    @Test
    void followsACopyOnlyAfterTheOriginalHasEnded() throws IOException {
        try (var follower = startFollower(fixture.cluster, copy)) {
            assertThat(follower.waitForFailure()).hasMessageContaining("is a copy of the cluster's archive");
        }
        assertThatThrownBy(() -> ArchiveEnd.endArchive(fixture.client, new DirectoryStore(copy)))
                .hasMessageContaining("is a copy of the cluster's archive");

        ArchiveEnd.endArchive(fixture.client, log.store());
        try (var follower = startFollower(fixture.cluster, copy)) {
            follower.waitForCut();
        }
        try (var follower = startFollower(fixture.cluster, fixture.target)) {
            assertThat(follower.waitForFailure()).hasMessageContaining("the cluster has another archive");
        }
    }

    @Test
    void stopsAFollowerWhoseLocationComesToLeadToACopy() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link"), fixture.target);
        Path newLink = Files.createSymbolicLink(directory.resolve("new-link"), copy);
        try (var follower = startFollower(fixture.cluster, link)) {
            follower.waitForCut();
            Files.move(newLink, link, StandardCopyOption.ATOMIC_MOVE);
            assertThat(follower.waitForFailure()).hasMessageContaining("replaced by a copy");
        }
    }

    private void assertRefundWaitsForAcceptance() throws IOException {
        fixture.cluster.stopAllNodes();
        try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.ALWAYS);
                VelocityClient client = restored.connectClient();
                var follower = startFollower(restored, fixture.target)) {
            follower.waitForCut();
            InProcessCluster.assertRefused(
                    ErrorCode.RESTORE_NOT_ACCEPTED, () -> client.decide(STREAM, createRefund(-1, 1)));
            client.acceptRestore();
            assertThat(client.decide(STREAM, createRefund(1, 1)).approved()).isTrue();
        }
    }

    private static RunningFollower startFollower(InProcessCluster cluster, Path target) {
        return new RunningFollower(cluster, target, Duration.ofMinutes(5));
    }
}
