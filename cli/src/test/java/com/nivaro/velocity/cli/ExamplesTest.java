package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.examples.FraudScorer;
import com.nivaro.velocity.examples.MockPaymentProvider;
import com.nivaro.velocity.examples.PaymentProvider;
import com.nivaro.velocity.examples.RefundService;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExamplesTest {
    @TempDir
    static Path clusterDirectory;

    private static VelocityClient client;

    @BeforeAll
    static void startCluster() {
        runCommand("cluster start --shards 1", clusterDirectory).getOutput();
        client = VelocityClient.builder()
                .servers(new LocalCluster(clusterDirectory).getServers())
                .timeout(Duration.ofSeconds(60))
                .connect();
    }

    @AfterAll
    static void deleteCluster() {
        new LocalCluster(clusterDirectory).deleteCluster();
        client.close();
    }

    @Test
    void fraudScorerFlagsCardBurstAndCardTestingButNotRetries() {
        FraudScorer scorer = new FraudScorer(client, Duration.ofSeconds(60));
        for (int index = 0; index < 10; index++) {
            assertThat(scorer.scoreAuthorization("a" + index % 5, "burst", "store", 40_000))
                    .isEmpty();
        }
        assertThat(scorer.scoreAuthorization("a5", "burst", "store", 1)).containsExactly("card_count", "card_spend");
        for (int index = 0; index < 7; index++) {
            assertThat(scorer.scoreAuthorization("b", "card" + index, "donations", 100))
                    .isEmpty();
        }
        assertThat(scorer.scoreAuthorization("b", "card7", "donations", 100))
                .containsExactly("card_testing_at_merchant");
    }

    @Test
    void refundServicePaysOnceAfterCrashesBeforeAndAfterThePayout(@TempDir Path stateDirectory) throws IOException {
        Path cursorFile = stateDirectory.resolve("cursor");
        Path payoutDirectory = stateDirectory.resolve("payouts");
        List<UUID> requestedKeys = new ArrayList<>();
        PaymentProvider provider = (key, chargeId, amountCents) -> {
            requestedKeys.add(key);
            new MockPaymentProvider(payoutDirectory).payRefund(key, chargeId, amountCents);
        };
        PaymentProvider crashBeforePayout = (_, _, _) -> {
            throw new IOException("crash");
        };
        PaymentProvider crashAfterPayout = (key, chargeId, amountCents) -> {
            provider.payRefund(key, chargeId, amountCents);
            throw new IOException("crash");
        };
        client.append(
                "transactions",
                Event.withId("charge").with("card", "c1").with("merchant", "m1").with("amount", 700));

        assertThatThrownBy(() -> new RefundService(client, crashBeforePayout, cursorFile)
                        .refundCharge("r1", "c1", "charge", 700))
                .hasMessage("crash");
        assertThat(payoutDirectory).doesNotExist();
        assertThatThrownBy(new RefundService(client, crashAfterPayout, cursorFile)::payOutstandingRefunds)
                .hasMessage("crash");

        RefundService service = new RefundService(client, provider, cursorFile);
        assertThat(service.refundCharge("r2", "c1", "charge", 700).approved()).isFalse();
        service.payOutstandingRefunds();
        service.payOutstandingRefunds();
        UUID decisionId = service.refundCharge("r1", "c1", "charge", 700).decisionId();

        Files.delete(cursorFile);
        service.payOutstandingRefunds();

        // Only the interrupted payout is repeated, so a provider that has forgotten the key is not asked again.
        assertThat(requestedKeys).containsExactly(decisionId, decisionId);
        assertThat(payoutDirectory.toFile().list()).containsExactly(decisionId.toString());
        assertThat(payoutDirectory.resolve(decisionId.toString())).hasContent("charge 700");

        Path attemptFile = stateDirectory.resolve("ledger", decisionId + ".attempted");
        Files.move(attemptFile.resolveSibling(decisionId + ".paid"), attemptFile);
        Files.setLastModifiedTime(attemptFile, FileTime.fromMillis(0));
        service.refundCharge("r1", "c1", "charge", 700);
        assertThat(requestedKeys)
                .as("calls after an attempt whose key has expired")
                .hasSize(2);
    }
}
