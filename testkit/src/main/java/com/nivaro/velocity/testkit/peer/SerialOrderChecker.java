package com.nivaro.velocity.testkit.peer;

import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Checks, without log positions, that one serial order of a card's charges explains all its answers. A card must start
 * empty, and none of its charges may have left the window. Thread-safe.
 */
final class SerialOrderChecker {
    private final Map<UUID, Attempts> attemptsById = new HashMap<>();

    private static final class Attempts {
        final Charge charge;
        final List<Totals> answers = new ArrayList<>(1);
        int sentCount;

        Attempts(Charge charge) {
            this.charge = charge;
        }
    }

    synchronized void recordAttempt(Charge charge) {
        getAttempts(charge).sentCount++;
    }

    synchronized void recordAnswer(Charge charge, Totals totals) {
        getAttempts(charge).answers.add(totals);
    }

    synchronized long getAnswerCount() {
        return attemptsById.values().stream()
                .mapToLong(attempts -> attempts.answers.size())
                .sum();
    }

    synchronized long countWrongAnswers() {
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

    private Attempts getAttempts(Charge charge) {
        return attemptsById.computeIfAbsent(charge.id(), _ -> new Attempts(charge));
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
