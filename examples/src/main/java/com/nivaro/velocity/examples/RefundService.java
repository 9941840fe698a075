package com.nivaro.velocity.examples;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.ErasedOutcome;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.StoredEvent;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Pays every approved refund exactly once, wherever the process crashes. The outcome feed repeats an approval until the
 * stored cursor has passed it, which gives at least once. Every repetition has the same {@code decisionId}, which gives at
 * most once: the {@link PayoutLedger} knows the completed payouts, and the provider deduplicates an interrupted one.
 *
 * <p>{@code cancel_refund} lowers a charge's {@code refunded} without naming a refund, so an approval alone does not
 * justify a payout. The payouts of a charge, interrupted ones included, never exceed its current {@code refunded}.
 */
public final class RefundService {
    private static final String STREAM = "transactions";
    private static final String DECISION = "refund";

    /** Providers forget idempotency keys, typically after 24 hours. */
    private static final Duration MAX_RETRY_AGE = Duration.ofHours(23);

    private final VelocityClient client;
    private final PaymentProvider provider;
    private final Path cursorFile;
    private final PayoutLedger ledger;

    /** The ledger is the directory {@code ledger} next to {@code cursorFile}. */
    public RefundService(VelocityClient client, PaymentProvider provider, Path cursorFile) {
        this.client = client;
        this.provider = provider;
        this.cursorFile = cursorFile;
        ledger = new PayoutLedger(cursorFile.resolveSibling("ledger"));
    }

    /** Decides a refund and pays it if it is approved. A repeated {@code refundId} gives the same outcome. */
    public DecisionResult refundCharge(String refundId, String card, String chargeId, long amountCents)
            throws IOException {
        DecisionResult outcome = client.decide(
                STREAM,
                DecisionRequest.of(DECISION, refundId, card)
                        .withEventId(chargeId)
                        .with("amount", amountCents));
        payIfApproved(outcome);
        return outcome;
    }

    /** Pays the approvals that follow the stored cursor. Call it at start and then periodically. */
    public void payOutstandingRefunds() throws IOException {
        String cursor = Files.exists(cursorFile) ? Files.readString(cursorFile) : null;
        while (true) {
            // Only the outcomes of guarded appends expire, so skipping them omits no payout.
            OutcomePage page = client.readOutcomes(
                    STREAM, cursor, VelocityClient.DEFAULT_OUTCOME_PAGE_SIZE, ReadOptions.DEFAULTS.withErasedSkipped());
            page.erased().forEach(this::reportErasure);
            for (DecisionResult outcome : page.outcomes()) {
                payIfApproved(outcome);
            }
            if (!page.outcomes().isEmpty() || !page.erased().isEmpty()) {
                storeCursor(page.cursor());
            }
            if (page.outcomes().isEmpty()) {
                return;
            }
            cursor = page.cursor();
        }
    }

    /** The outcome and the amount of such a decision are gone, so only the service's own records can settle it. */
    private void reportErasure(ErasedOutcome outcome) {
        UUID decisionId = outcome.decisionId();
        System.err.printf(
                "service: the card of %s has been erased; %s%n",
                outcome,
                decisionId != null && ledger.isPaid(decisionId)
                        ? "its refund is paid"
                        : "if it was an approved refund, settle it by hand");
    }

    // replayed() is not checked: the attempt that executed the decision may have crashed before it paid.
    private synchronized void payIfApproved(DecisionResult outcome) throws IOException {
        if (!outcome.approved() || !outcome.decision().equals(DECISION)) {
            return;
        }
        UUID decisionId = outcome.decisionId();
        // The card is sensitive, so outcome.key() is its hash. The provider knows the card by the charge.
        String chargeId = Objects.requireNonNull(outcome.eventId());
        String charge = CompositeKeys.joinValues(outcome.key(), chargeId);
        long approvedCents = (Long) Objects.requireNonNull(outcome.parameters().get("amount"));
        if (ledger.isStarted(decisionId) && !ledger.readStartedAmounts(charge).containsKey(decisionId)) {
            // The ledger is from a version of this service that recorded no amounts.
            ledger.recordAmount(charge, decisionId, approvedCents);
        }
        Map<UUID, Long> payouts = ledger.readStartedAmounts(charge);
        Map<UUID, Long> unpaidAmounts = new LinkedHashMap<>();
        if (!payouts.containsKey(decisionId)) {
            unpaidAmounts.put(decisionId, approvedCents);
        }
        unpaidAmounts.putAll(ledger.readDeferredAmounts(charge));
        if (unpaidAmounts.isEmpty() && payouts.keySet().stream().allMatch(ledger::isPaid)) {
            return;
        }
        long startedCents = payouts.values().stream().mapToLong(Long::longValue).sum();
        long refundedCents;
        try {
            refundedCents = readRefundedCents(outcome.key(), chargeId);
        } catch (VelocityException failure) {
            if (failure.getCode() != ErrorCode.ERASED) {
                throw failure;
            }
            reportErasure(new ErasedOutcome(outcome.position().partition(), outcome.idempotencyKey()));
            return;
        }
        payouts.putAll(allocatePayouts(charge, unpaidAmounts, refundedCents - startedCents));
        if (startedCents > refundedCents) {
            System.err.printf(
                    "service: %s is not paid, because the payouts %s of charge %s exceed refunded=%s; check them with the provider%n",
                    decisionId, payouts, chargeId, refundedCents);
            return;
        }
        // An interrupted payout that was cancelled and approved again is finished under its first key.
        for (Map.Entry<UUID, Long> payout : payouts.entrySet()) {
            if (!ledger.isPaid(payout.getKey())) {
                makePayout(payout.getKey(), chargeId, payout.getValue());
            }
        }
    }

    /**
     * Records and returns the parts of {@code unpaidAmounts} that fit in {@code availableCents}, and defers the rest. That is
     * due once a paid refund that a restore has lost is approved again, which raises {@code refunded} without a payout.
     */
    private Map<UUID, Long> allocatePayouts(String charge, Map<UUID, Long> unpaidAmounts, long availableCents)
            throws IOException {
        Map<UUID, Long> payouts = new LinkedHashMap<>();
        long remainingCents = Math.max(0, availableCents);
        for (Map.Entry<UUID, Long> unpaid : unpaidAmounts.entrySet()) {
            UUID payoutId = unpaid.getKey();
            long amountCents = Math.min(unpaid.getValue(), remainingCents);
            if (amountCents < unpaid.getValue()) {
                // The provider accepts one amount for each key, so the rest of a partial payout needs another.
                UUID deferredId = amountCents == 0
                        ? payoutId
                        : UUID.nameUUIDFromBytes(payoutId.toString().getBytes(StandardCharsets.UTF_8));
                ledger.recordDeferral(charge, deferredId, unpaid.getValue() - amountCents);
                System.err.printf(
                        "service: %s cents of %s wait until the charge's refunded exceeds its payouts%n",
                        unpaid.getValue() - amountCents, payoutId);
            }
            if (amountCents > 0) {
                ledger.recordAmount(charge, payoutId, amountCents);
                payouts.put(payoutId, amountCents);
                remainingCents -= amountCents;
            }
        }
        return payouts;
    }

    /** Returns 0 for a charge that has expired, whose refunds can no longer be checked. */
    private long readRefundedCents(String card, String chargeId) {
        StoredEvent charge =
                client.readEvent(STREAM, card, chargeId, ReadOptions.DEFAULTS).event();
        if (charge == null) {
            System.err.printf("service: charge %s is no longer stored; settle its refunds by hand%n", chargeId);
            return 0;
        }
        return (Long) Objects.requireNonNull(charge.fields().get("refunded"));
    }

    private void makePayout(UUID decisionId, String chargeId, long amountCents) throws IOException {
        Instant firstAttempt = ledger.recordAttempt(decisionId);
        if (firstAttempt.plus(MAX_RETRY_AGE).isBefore(Instant.now())) {
            System.err.printf(
                    "service: the payout of %s was interrupted at %s, too long ago to repeat; check it with the provider%n",
                    decisionId, firstAttempt);
            return;
        }
        provider.payRefund(decisionId, chargeId, amountCents);
        ledger.recordPayout(decisionId);
    }

    private void storeCursor(String cursor) throws IOException {
        Path temporaryFile = cursorFile.resolveSibling(cursorFile.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.writeString(temporaryFile, cursor, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        Files.move(temporaryFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Pays what is outstanding, and then charges and refunds the order, if one is given. */
    public static void main(String[] arguments) throws IOException {
        boolean crashes = arguments.length == 4 && arguments[3].equals("--crash");
        if (arguments.length != 2 && arguments.length != 3 && !crashes) {
            System.err.println("usage: examples/run RefundService HOST:PORT STATE_DIRECTORY [ORDER_ID [--crash]]");
            System.exit(2);
        }
        Path stateDirectory = Files.createDirectories(Path.of(arguments[1]));
        Path cursorFile = stateDirectory.resolve("cursor");
        PaymentProvider provider = new MockPaymentProvider(stateDirectory.resolve("payouts"));
        try (VelocityClient client = VelocityClient.builder()
                .servers(arguments[0])
                .timeout(Duration.ofSeconds(10))
                .connect()) {
            new RefundService(client, provider, cursorFile).payOutstandingRefunds();
            if (arguments.length > 2) {
                new RefundService(client, crashes ? RefundService::haltProcess : provider, cursorFile)
                        .chargeAndRefundOrder(arguments[2]);
            }
        }
    }

    private void chargeAndRefundOrder(String orderId) throws IOException {
        client.append(
                STREAM,
                Event.withId(orderId)
                        .with("card", "card-1")
                        .with("merchant", "shop")
                        .with("amount", 2500));
        DecisionResult outcome = refundCharge("refund-" + orderId, "card-1", orderId, 2500);
        System.out.printf("service: approved=%b replayed=%b%n", outcome.approved(), outcome.replayed());
    }

    private static void haltProcess(UUID decisionId, String chargeId, long amountCents) {
        System.out.printf(
                "service: %s is approved; crashing before refunding %s of %s%n", decisionId, amountCents, chargeId);
        Runtime.getRuntime().halt(1);
    }
}
