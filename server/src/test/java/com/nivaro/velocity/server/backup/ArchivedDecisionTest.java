package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createCharge;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createRefund;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Refunds with {@code durability: archive} on in-process clusters. */
@Tag("extended")
final class ArchivedDecisionTest {
    @TempDir
    Path directory;

    @Test
    void acknowledgesOnlyArchivedRefundsAndResumesThemAfterAFencedRestore() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            VelocityClient client = fixture.client;
            fixture.archiveAllDecisions();
            for (int number = 1; number <= 4; number++) {
                client.append(STREAM, createCharge(number));
            }
            assertRefused(client, 1, ErrorCode.ARCHIVE_UNAVAILABLE);

            long earlyCutMillis;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, Duration.ofMinutes(5))) {
                earlyCutMillis = follower.waitForCut();
                assertThat(client.decide(STREAM, createRefund(1, 1)).approved()).isTrue();

                follower.setStoreDown(true);
                CompletableFuture<DecisionResult> held = startRefund(client, 2);
                assertHidden(fixture, 2, 1);
                assertThat(held).isNotDone();
                follower.setStoreDown(false);
                assertThat(held.join().approved()).isTrue();

                // The old cluster goes on running, and its follower returns after the fence.
                follower.setStoreDown(true);
                CompletableFuture<DecisionResult> lost = startRefund(client, 3);
                try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.ALWAYS);
                        VelocityClient restoredClient = restored.connectClient()) {
                    follower.setStoreDown(false);
                    assertThat(follower.waitForFailure()).hasMessageContaining("fenced");
                    assertRefused(restoredClient, 4, ErrorCode.RESTORE_NOT_ACCEPTED);

                    try (var successor = new RunningFollower(restored, fixture.target, Duration.ofMinutes(5))) {
                        successor.waitForCut();
                        assertThat(restoredClient
                                        .decide(STREAM, createRefund(-1, 1))
                                        .approved())
                                .isFalse();
                        assertThat(restoredClient
                                        .decide(STREAM, createRefund(2, 2))
                                        .replayed())
                                .isTrue();
                        assertThat(restoredClient
                                        .decide(STREAM, createRefund(-3, 3))
                                        .approved())
                                .isTrue();
                    }
                    assertHidden(fixture, 3, 2);
                    assertThat(!lost.isDone() || lost.isCompletedExceptionally())
                            .isTrue();
                }
            }
            fixture.cluster.stopAllNodes();

            try (InProcessCluster restored =
                            fixture.restoreCluster(Instant.ofEpochMilli(earlyCutMillis), Fencing.ALWAYS);
                    VelocityClient restoredClient = restored.connectClient();
                    var successor = new RunningFollower(restored, fixture.target, Duration.ofMinutes(5))) {
                successor.waitForCut();
                assertRefused(restoredClient, 4, ErrorCode.RESTORE_NOT_ACCEPTED);
                restoredClient.acceptRestore();
                assertThat(restoredClient.decide(STREAM, createRefund(4, 4)).approved())
                        .isTrue();
            }
        }
    }

    /** Returns once the refund is made. */
    private static CompletableFuture<DecisionResult> startRefund(VelocityClient client, int number) {
        CompletableFuture<DecisionResult> result = client.decideAsync(STREAM, createRefund(number, number));
        waitUntil(
                "the refund is made",
                () -> Long.valueOf(number)
                        .equals(client.readEvent(STREAM, "card-" + number, "charge-" + number, ReadOptions.DEFAULTS)
                                .event()
                                .fields()
                                .get("refunded")));
        return result;
    }

    private static void assertHidden(ArchiveFixture fixture, int number, int visibleCount) {
        assertThat(fixture.client.readOutcomes(STREAM, null).outcomes()).hasSize(visibleCount);
        try (VelocityClient client = fixture.cluster
                .createClientBuilder()
                .timeout(Duration.ofSeconds(1))
                .build()) {
            assertThatThrownBy(() -> client.findOutcome(STREAM, "refund", "refund-" + number))
                    .isInstanceOf(VelocityException.class);
            assertThatThrownBy(() -> client.decide(STREAM, createRefund(number, number)))
                    .isInstanceOf(VelocityException.class);
        }
    }

    private static void assertRefused(VelocityClient client, int number, ErrorCode expectedCode) {
        InProcessCluster.assertRefused(expectedCode, () -> client.decide(STREAM, createRefund(number, number)));
    }
}
