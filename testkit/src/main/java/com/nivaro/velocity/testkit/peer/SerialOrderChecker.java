package com.nivaro.velocity.testkit.peer;

import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Checks, without log positions, that one serial order of a card's charges explains all its answers. A card must start
 * empty, and none of its charges may have left the window. Thread-safe.
 */
final class SerialOrderChecker {
    /** An answer, or the sending of an attempt if {@code totals} is null. */
    private record Observation(Charge charge, @Nullable Totals totals) {}

    /** Indexed only after the traffic, because the growth of a hash table would delay a sender. */
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

    private static final class Attempts {
        final Charge charge;
        final List<Totals> answers = new ArrayList<>(1);
        int sentCount;

        Attempts(Charge charge) {
            this.charge = charge;
        }
    }

    void recordAttempt(Charge charge) {
        observations.add(new Observation(charge, null));
    }

    void recordAnswer(Charge charge, Totals totals) {
        observations.add(new Observation(charge, totals));
    }

    long getAnswerCount() {
        return observations.stream()
                .filter(observation -> observation.totals() != null)
                .count();
    }

    long countWrongAnswers() {
        Map<UUID, Attempts> attemptsById = new HashMap<>();
        for (Observation observation : observations) {
            Attempts attempts =
                    attemptsById.computeIfAbsent(observation.charge().id(), _ -> new Attempts(observation.charge()));
            if (observation.totals() == null) {
                attempts.sentCount++;
            } else {
                attempts.answers.add(observation.totals());
            }
        }
        Map<Long, List<Attempts>> chargesByCard = new HashMap<>();
        for (Attempts attempts : attemptsById.values()) {
            chargesByCard
                    .computeIfAbsent(attempts.charge.card(), _ -> new ArrayList<>())
                    .add(attempts);
        }
        return chargesByCard.values().stream()
                .mapToLong(SerialOrderChecker::countWrongAnswersOfCard)
                .sum();
    }

    private static long countWrongAnswersOfCard(List<Attempts> charges) {
        long wrongCount = 0;
        Map<Long, Long> spendByCount = new HashMap<>(Map.of(0L, 0L));
        for (Attempts attempts : charges) {
            for (Totals answer : attempts.answers) {
                long spend = spendByCount.computeIfAbsent(answer.count(), _ -> answer.spend());
                if (answer.count() < 1 || answer.count() > charges.size() || answer.spend() != spend) {
                    wrongCount++;
                }
            }
        }
        Set<Long> takenCounts = new HashSet<>();
        for (Attempts attempts : charges) {
            Totals answer = findOriginalAnswer(attempts);
            if (answer != null) {
                Long previousSpend = spendByCount.get(answer.count() - 1);
                if (!takenCounts.add(answer.count())
                        || (previousSpend != null && previousSpend + attempts.charge.amount() != answer.spend())) {
                    wrongCount++;
                }
            }
        }
        return wrongCount;
    }

    /** Returns the answer of the attempt that took effect, or null if that can be an unanswered one. */
    private static @Nullable Totals findOriginalAnswer(Attempts attempts) {
        if (attempts.answers.size() < attempts.sentCount) {
            return null;
        }
        return attempts.answers.stream()
                .min((first, second) -> Long.compare(first.count(), second.count()))
                .orElse(null);
    }
}
