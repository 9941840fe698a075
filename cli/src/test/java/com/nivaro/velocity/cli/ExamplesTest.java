package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.examples.FraudScorer;
import com.nivaro.velocity.examples.MockPaymentProvider;
import com.nivaro.velocity.examples.PaymentProvider;
import com.nivaro.velocity.examples.RefundService;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void fraudScorerReversesAnAuthorizationWhoseAppendArrivesLate() {
        FraudScorer scorer = new FraudScorer(client, Duration.ofSeconds(60));
        assertThat(scorer.reverseAuthorization("late", "c2", "m2", 100).approved())
                .isTrue();
        scorer.scoreAuthorization("late", "c2", "m2", 100);
        assertThat(client.readEvent("transactions", "c2", "late", ReadOptions.DEFAULTS)
                        .event()
                        .fields())
                .containsEntry("reversed", true);
    }

    @ParameterizedTest
    @CsvSource({
        // Whether the first payout was attempted, the cancelled and the second amount, and whether the service runs
        // between.
        "true, 2500, 2500, false, 2500",
        "true, 2500, 2500, true, 2500",
        "true, 2500, 1000, true, 0",
        "false, 2500, 2500, false, 2500",
        "false, 2500, 1000, false, 1000",
        "false, 2500, 1000, true, 1000",
        "false, 500, 200, true, 2200"
    })
    void refundServiceNeverPaysMoreThanTheChargeHasRefunded(
            boolean wasAttempted,
            long cancelledCents,
            long secondCents,
            boolean runsBetween,
            long expectedCents,
            @TempDir Path stateDirectory)
            throws IOException {
        String chargeId = UUID.randomUUID().toString();
        Map<UUID, Long> payouts = new HashMap<>();
        Path cursorFile = stateDirectory.resolve("cursor");
        RefundService service = new RefundService(
                client,
                (key, paidChargeId, amountCents) -> payouts.put(key, paidChargeId.equals(chargeId) ? amountCents : 0),
                cursorFile);
        client.append(
                "transactions",
                Event.withId(chargeId).with("card", "c3").with("merchant", "m3").with("amount", 2500));
        decideAmount("refund", "first-" + chargeId, chargeId, 2500);
        if (wasAttempted) {
            PaymentProvider failingProvider = (_, _, _) -> {
                throw new IOException("failed");
            };
            assertThatThrownBy(() -> new RefundService(client, failingProvider, cursorFile)
                            .refundCharge("first-" + chargeId, "c3", chargeId, 2500))
                    .hasMessage("failed");
        }
        decideAmount("cancel_refund", "cancel-" + chargeId, chargeId, cancelledCents);
        if (runsBetween) {
            service.payOutstandingRefunds();
        }
        decideAmount("refund", "second-" + chargeId, chargeId, secondCents);
        service.payOutstandingRefunds();
        assertThat(payouts.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(expectedCents);
        // The other tests read the same feed, and must find nothing to pay.
        decideAmount("cancel_refund", "last-" + chargeId, chargeId, 2500 - cancelledCents + secondCents);
    }

    /** The cancellation stands for a restore that loses the first refund, and the third refund for its repetition. */
    @ParameterizedTest
    @CsvSource({"500", "1000", "1500"})
    void refundServicePaysAnApprovalThatALostRefundHadDisplaced(long secondCents, @TempDir Path stateDirectory)
            throws IOException {
        String chargeId = UUID.randomUUID().toString();
        Map<UUID, Long> payouts = new HashMap<>();
        RefundService service = new RefundService(
                client, (key, _, amountCents) -> payouts.put(key, amountCents), stateDirectory.resolve("cursor"));
        client.append(
                "transactions",
                Event.withId(chargeId).with("card", "c3").with("merchant", "m3").with("amount", 2500));
        service.refundCharge("first-" + chargeId, "c3", chargeId, 1000);
        decideAmount("cancel_refund", "cancel-" + chargeId, chargeId, 1000);
        service.refundCharge("second-" + chargeId, "c3", chargeId, secondCents);
        decideAmount("refund", "third-" + chargeId, chargeId, 1000);

        for (int replayCount = 0; replayCount < 2; replayCount++) {
            service.refundCharge("first-" + chargeId, "c3", chargeId, 1000);
        }

        decideAmount("cancel_refund", "last-" + chargeId, chargeId, 1000 + secondCents);
        assertThat(payouts.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(1000 + secondCents);
    }

    /** A link to itself makes {@code stat} fail, as a device error would. */
    @Test
    void refundServiceDoesNotPayAgainWhileItsLedgerIsUnreadable(@TempDir Path stateDirectory) throws IOException {
        String chargeId = UUID.randomUUID().toString();
        List<UUID> payoutIds = new ArrayList<>();
        RefundService service =
                new RefundService(client, (key, _, _) -> payoutIds.add(key), stateDirectory.resolve("cursor"));
        client.append(
                "transactions",
                Event.withId(chargeId).with("card", "c3").with("merchant", "m3").with("amount", 2500));
        service.refundCharge("first-" + chargeId, "c3", chargeId, 1000);
        Path paidFile = stateDirectory.resolve("ledger/" + payoutIds.getFirst() + ".paid");
        Files.delete(paidFile);
        Files.createSymbolicLink(paidFile, paidFile);

        Throwable failure = catchThrowable(() -> service.refundCharge("first-" + chargeId, "c3", chargeId, 1000));

        decideAmount("cancel_refund", "last-" + chargeId, chargeId, 1000);
        assertThat(payoutIds).hasSize(1);
        assertThat(failure).hasMessageContaining(paidFile.toString());
    }

    @Test
    void refundServiceReportsAnErasedRefundOnceAndPaysTheOthers(@TempDir Path stateDirectory) throws IOException {
        for (String card : List.of("erased", "kept")) {
            client.append(
                    "transactions",
                    Event.withId(card).with("card", card).with("merchant", "m").with("amount", 700));
            client.decide(
                    "transactions",
                    DecisionRequest.of("refund", "refund-" + card, card)
                            .withEventId(card)
                            .with("amount", 700));
        }
        client.erase("transactions", "erased");
        List<String> paidChargeIds = new ArrayList<>();
        var service = new RefundService(
                client, (_, chargeId, _) -> paidChargeIds.add(chargeId), stateDirectory.resolve("cursor"));
        PrintStream originalError = System.err;
        var reports = new ByteArrayOutputStream();
        System.setErr(new PrintStream(reports, true, UTF_8));
        try {
            service.payOutstandingRefunds();
            service.payOutstandingRefunds();
        } finally {
            System.setErr(originalError);
        }

        assertThat(paidChargeIds).containsOnlyOnce("kept").doesNotContain("erased");
        assertThat(reports.toString(UTF_8)).containsOnlyOnce("idempotency_key=refund-erased");
        // The other tests read the same feed, and must find nothing to pay.
        client.erase("transactions", "kept");
    }

    private static void decideAmount(String decision, String idempotencyKey, String chargeId, long amountCents) {
        DecisionRequest request = DecisionRequest.of(decision, idempotencyKey, "c3")
                .withEventId(chargeId)
                .with("amount", amountCents);
        assertThat(client.decide("transactions", request).approved()).isTrue();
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
