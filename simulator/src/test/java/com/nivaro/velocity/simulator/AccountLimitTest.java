package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.AccountRequest;
import com.nivaro.velocity.simulator.history.AccountRequest.Charge;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.AccountOutcome;
import com.nivaro.velocity.simulator.history.Response.AccountValues;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of one account and its cards. Closing the scenario checks every outcome against the model. */
class AccountLimitTest {
    private static final int CHARGE_COUNT = 1_000;
    private static final int CARD_COUNT = 100;
    private static final long CARD_LIMIT = 200;
    private static final long ACCOUNT_LIMIT = 15_000;

    /** Frequent checkpoints move the cards' state to storage, also while a lookup of it is running. */
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            1, 1, 5, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS.withCheckpointIntervalNanos(50 * MILLISECOND));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void exceedsNeitherLimitThroughKillsAndPauses(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (Scenario scenario = new Scenario(seed % 2 == 0 ? SETTINGS.withRealStore() : SETTINGS, seed, _ -> {})) {
            AccountWorkload accounts = scenario.simulation.accounts;
            Map<String, Long> heldByCard = new HashMap<>();
            List<AccountOutcome> outcomes = new ArrayList<>();
            for (int index = 0; index < CHARGE_COUNT; index++) {
                Charge charge = accounts.createCharge(
                        "account",
                        "card-" + index % CARD_COUNT,
                        1 + random.nextInt(100),
                        Append.NO_TIME,
                        CARD_LIMIT,
                        ACCOUNT_LIMIT);
                scenario.simulation.scheduler.schedule(
                        random.nextLong(20 * MILLISECOND),
                        () -> accounts.executeRequest(charge, response -> {
                            outcomes.add((AccountOutcome) response);
                            heldByCard.merge(
                                    charge.card(),
                                    outcomes.getLast().reason().isEmpty() ? charge.amount() : 0,
                                    Long::sum);
                        }));
            }
            scenario.simulation.waitUntil("some charges are decided", () -> outcomes.size() > 50);
            SimulatedNode killed = scenario.cluster.findOwner(0);
            killed.kill();
            scenario.runForMillis(30);
            killed.start();
            int decidedCount = outcomes.size();
            scenario.simulation.waitUntil("a new owner decides", () -> outcomes.size() > decidedCount);
            SimulatedNode paused = scenario.cluster.findOwner(0);
            paused.setPaused(true);
            assertThat(outcomes).hasSizeLessThan(CHARGE_COUNT);
            scenario.runForMillis(700);
            paused.setPaused(false);
            scenario.simulation.waitUntil("every charge is decided", () -> outcomes.size() == CHARGE_COUNT);

            assertThat(heldByCard.values()).allMatch(held -> held <= CARD_LIMIT);
            assertThat(heldByCard.values().stream().mapToLong(Long::longValue).sum())
                    .isBetween(ACCOUNT_LIMIT - 100, ACCOUNT_LIMIT);
            assertThat(outcomes.stream()
                            .map(outcome -> outcome.position().epoch())
                            .distinct())
                    .hasSizeGreaterThan(1);
        }
    }

    /** {@code C} is an attempt of the charge, {@code R} its full reversal, and {@code K} a kill of the owner. */
    @ParameterizedTest
    @ValueSource(strings = {"CCR", "CRC", "RCC", "CKCKR", "CKRKC", "RKCKC"})
    void holdsNothingAfterAChargeItsRetryAndItsReversal(String order) {
        try (Scenario scenario = new Scenario(SETTINGS.withRealStore(), _ -> {})) {
            AccountWorkload accounts = scenario.simulation.accounts;
            Charge charge = accounts.createCharge("account", "card", 70, Append.NO_TIME, CARD_LIMIT, ACCOUNT_LIMIT);
            for (int step : order.chars().toArray()) {
                if (step == 'K') {
                    scenario.runForMillis(200);
                    SimulatedNode owner = scenario.cluster.findOwner(0);
                    owner.kill();
                    owner.start();
                    continue;
                }
                AccountRequest request = step == 'C' ? charge : accounts.createReversal(charge, charge.amount());
                Response response = scenario.awaitResponse(callback -> accounts.executeRequest(request, callback));
                assertThat(response instanceof Refusal refusal && refusal.code() == ErrorCode.EVENT_REJECTED)
                        .isEqualTo(step == 'C' && order.startsWith("R"));
            }
            assertNothingIsHeld(scenario);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void holdsNothingWhenTheThreeRaceThroughAFailover(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (Scenario scenario = new Scenario(SETTINGS, seed, _ -> {})) {
            AccountWorkload accounts = scenario.simulation.accounts;
            List<Response> responses = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                Charge charge = accounts.createCharge(
                        "account", "card", 1 + index, Append.NO_TIME, ACCOUNT_LIMIT, ACCOUNT_LIMIT);
                long startNanos = random.nextLong(100 * MILLISECOND);
                for (AccountRequest request :
                        List.of(charge, charge, accounts.createReversal(charge, charge.amount()))) {
                    scenario.simulation.scheduler.schedule(
                            startNanos + random.nextLong(3 * MILLISECOND),
                            () -> accounts.executeRequest(request, responses::add));
                }
            }
            scenario.runForMillis(50);
            SimulatedNode owner = scenario.cluster.findOwner(0);
            owner.kill();
            owner.start();
            scenario.simulation.waitUntil("every request has ended", () -> responses.size() == 300);

            Set<Class<?>> kinds = new HashSet<>();
            responses.forEach(response -> kinds.add(response.getClass()));
            assertThat(kinds).containsExactlyInAnyOrder(AccountOutcome.class, Refusal.class);
            assertNothingIsHeld(scenario);
        }
    }

    private static void assertNothingIsHeld(Scenario scenario) {
        for (List<String> key : List.of(List.of("account"), List.of("account", "card"))) {
            AccountRead read = new AccountRead(key.size() - 1, key, Bounds.LINEARIZABLE);
            Response answer =
                    scenario.awaitResponse(callback -> scenario.simulation.clients.execute(read, 1, callback));
            assertThat(((AccountValues) answer).values().getFirst()).isEqualTo(Optional.of(0L));
        }
    }
}
