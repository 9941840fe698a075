package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.StoredEvent;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Appends and refunds charges without pause, and later checks a restored cluster against what it sent. */
public final class PaymentTraffic implements AutoCloseable {
    static final String STREAM = "transactions";

    private static final int SENDER_COUNT = 16;
    private static final int CARD_COUNT = 40;
    private static final int MERCHANT_COUNT = 12;

    private final AtomicInteger submittedCount = new AtomicInteger();
    private final Set<Integer> acknowledgedRefunds = ConcurrentHashMap.newKeySet();
    private final ExecutorService senders = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean isStopped;

    public PaymentTraffic(VelocityClient client) {
        for (int index = 0; index < SENDER_COUNT; index++) {
            tasks.add(senders.submit(() -> {
                while (!isStopped) {
                    int number = submittedCount.incrementAndGet();
                    client.append(STREAM, createCharge(number));
                    assertThat(client.decide(STREAM, createRefund(number, number))
                                    .approved())
                            .isTrue();
                    acknowledgedRefunds.add(number);
                }
            }));
        }
    }

    /** The amount of charge {@code number} is {@code number}. */
    static Event createCharge(int number) {
        return Event.withId("charge-" + number)
                .with("card", getCard(number))
                .with("merchant", getMerchant(number))
                .with("amount", number);
    }

    static DecisionRequest createRefund(int keyNumber, int chargeNumber) {
        return DecisionRequest.of("refund", "refund-" + keyNumber, getCard(chargeNumber))
                .withEventId("charge-" + chargeNumber)
                .with("amount", chargeNumber);
    }

    /** Waits for {@code count} more refunds, and returns the numbers of all charges whose refund is acknowledged. */
    public Set<Integer> waitForRefunds(int count) {
        int expectedCount = acknowledgedRefunds.size() + count;
        InProcessCluster.waitUntil("refunds are acknowledged", () -> acknowledgedRefunds.size() >= expectedCount);
        return Set.copyOf(acknowledgedRefunds);
    }

    /** Checks that every aggregate, outcome and binding agrees with the stored events, which include the required. */
    public void assertConsistent(VelocityClient client, Set<Integer> requiredRefunds) {
        Map<String, LongSummaryStatistics> amountsByKey = new HashMap<>();
        Set<Integer> refundedCharges = new HashSet<>();
        Set<Integer> approvedRefunds = new HashSet<>();
        List<CompletableFuture<EventResult>> events = new ArrayList<>();
        List<CompletableFuture<Optional<DecisionResult>>> outcomes = new ArrayList<>();
        for (int number = 1; number <= submittedCount.get(); number++) {
            events.add(client.readEventAsync(STREAM, getCard(number), "charge-" + number, ReadOptions.DEFAULTS));
            // This lookup follows the binding, so it misses an outcome that has none.
            outcomes.add(client.findOutcomeAsync(STREAM, "refund", "refund-" + number));
        }
        for (int number = 1; number <= events.size(); number++) {
            StoredEvent event = events.get(number - 1).join().event();
            if (event != null) {
                for (String key : List.of(getCard(number), getMerchant(number))) {
                    amountsByKey
                            .computeIfAbsent(key, _ -> new LongSummaryStatistics())
                            .accept(number);
                }
                if (!Long.valueOf(0).equals(event.fields().get("refunded"))) {
                    refundedCharges.add(number);
                }
            }
            if (outcomes.get(number - 1).join().filter(DecisionResult::approved).isPresent()) {
                approvedRefunds.add(number);
            }
        }
        assertThat(refundedCharges.containsAll(requiredRefunds)).isTrue();
        assertThat(approvedRefunds).isEqualTo(refundedCharges);
        for (int number = 0; number < CARD_COUNT; number++) {
            assertAggregates(client, "card", getCard(number), amountsByKey);
            assertAggregates(client, "merchant", getMerchant(number), amountsByKey);
        }
    }

    @Override
    public void close() throws IOException {
        isStopped = true;
        senders.close();
        ParallelTasks.requireSuccess(tasks);
    }

    private static void assertAggregates(
            VelocityClient client, String keyName, String key, Map<String, LongSummaryStatistics> amountsByKey) {
        LongSummaryStatistics expected = amountsByKey.getOrDefault(key, new LongSummaryStatistics());
        Aggregates actual = client.read(STREAM, keyName, key).aggregates();
        assertThat(List.of(actual.getLong("count_5m"), actual.getLong("spend_5m")))
                .as(key)
                .containsExactly(expected.getCount(), expected.getSum());
    }

    private static String getCard(int number) {
        return "card-" + number % CARD_COUNT;
    }

    private static String getMerchant(int number) {
        return "merchant-" + number % MERCHANT_COUNT;
    }
}
