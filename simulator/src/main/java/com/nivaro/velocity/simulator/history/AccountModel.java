package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.history.AccountRequest.CardBlock;
import com.nivaro.velocity.simulator.history.AccountRequest.Charge;
import com.nivaro.velocity.simulator.history.AccountRequest.Reversal;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.Append;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The stream {@code accounts} after some writes in log order, computed by brute force. Every run is shorter than its 1 h windows. */
final class AccountModel {
    private static final int APPROVAL_COUNT_FIELD = 0;
    private static final int CARD_HELD_FIELD = 1;
    private static final int CARD_BLOCKED_FIELD = 2;

    /** What a write must answer. */
    record Expectation(String reason, Map<Integer, Object> state) {}

    private record StoredCharge(Charge request, long time, boolean isApproved, long openAmount) {}

    private final Map<Integer, StoredCharge> chargesById = new LinkedHashMap<>();
    private final Set<Integer> rejectedIds = new HashSet<>();
    private final Set<List<String>> blockedCards = new HashSet<>();

    boolean hasRejected(int chargeId) {
        return rejectedIds.contains(chargeId);
    }

    Expectation applyWrite(AccountRequest request, long logTime) {
        return switch (request) {
            case Charge charge -> {
                long time = charge.time() == Append.NO_TIME ? logTime : charge.time();
                String reason = findDeclineReason(charge, Math.min(time, logTime));
                chargesById.put(charge.id(), new StoredCharge(charge, time, reason.isEmpty(), charge.amount()));
                yield new Expectation(reason, computeState(charge.account(), charge.card()));
            }
            case Reversal reversal -> applyReversal(reversal);
            case CardBlock block -> {
                List<String> card = List.of(block.account(), block.card());
                blockedCards.remove(card);
                if (block.isBlocked()) {
                    blockedCards.add(card);
                }
                yield new Expectation("", computeState(block.account(), block.card()));
            }
        };
    }

    /** Returns the aggregates of a key in the order of the schema. */
    List<Optional<?>> computeValues(int keyIndex, List<String> key, long asOf) {
        List<StoredCharge> charges = listCharges(keyIndex, key);
        List<StoredCharge> approved =
                charges.stream().filter(StoredCharge::isApproved).toList();
        Optional<Long> held = Optional.of(sumOpenAmounts(charges, _ -> true));
        return switch (keyIndex) {
            case AccountRead.ACCOUNT ->
                List.of(held, charges.stream().map(StoredCharge::time).max(Long::compare));
            case AccountRead.CARD ->
                List.of(
                        held,
                        Optional.of(sumOpenAmounts(charges, charge -> isRecent(charge, asOf))),
                        approved.stream().map(charge -> charge.request.amount()).max(Long::compare),
                        Optional.of(charges.stream()
                                .filter(charge -> !charge.isApproved)
                                .map(charge -> charge.request.merchant())
                                .distinct()
                                .count()));
            case AccountRead.CARD_MERCHANT ->
                List.of(
                        Optional.of(charges.stream()
                                .filter(charge -> isRecent(charge, asOf))
                                .count()),
                        held.filter(_ -> !approved.isEmpty()).map(sum -> (double) sum / approved.size()),
                        held.filter(_ -> !approved.isEmpty()).map(sum -> computeDeviation(approved, sum)));
            default -> List.of(held, approved.stream().map(StoredCharge::time).max(Long::compare));
        };
    }

    private Expectation applyReversal(Reversal reversal) {
        StoredCharge charge = chargesById.get(reversal.chargeId());
        if (charge == null) {
            rejectedIds.add(reversal.chargeId());
            return new Expectation("event_not_found", Map.of(APPROVAL_COUNT_FIELD, countApprovals(reversal.account())));
        }
        String reason =
                !charge.isApproved ? "charge_declined" : reversal.amount() > charge.openAmount ? "exceeds_hold" : "";
        if (reason.isEmpty()) {
            chargesById.put(
                    reversal.chargeId(),
                    new StoredCharge(charge.request, charge.time, true, charge.openAmount - reversal.amount()));
        }
        return new Expectation(reason, computeState(reversal.account(), charge.request.card()));
    }

    /** A late charge is checked with the window that ends at {@code checkTime}, and with all later charges. */
    private String findDeclineReason(Charge charge, long checkTime) {
        List<String> card = List.of(charge.account(), charge.card());
        List<StoredCharge> charges = listCharges(AccountRead.CARD, card);
        if (blockedCards.contains(card)) {
            return "card_blocked";
        }
        if (sumOpenAmounts(charges, other -> isRecent(other, checkTime)) + charge.amount() > charge.cardLimit()) {
            return "recent_limit";
        }
        if (sumOpenAmounts(charges, _ -> true) + charge.amount() > charge.cardLimit()) {
            return "card_limit";
        }
        long accountHeld = sumOpenAmounts(listCharges(AccountRead.ACCOUNT, List.of(charge.account())), _ -> true);
        return accountHeld + charge.amount() > charge.accountLimit() ? "account_limit" : "";
    }

    private Map<Integer, Object> computeState(String account, String card) {
        return Map.of(
                APPROVAL_COUNT_FIELD, countApprovals(account),
                CARD_HELD_FIELD, sumOpenAmounts(listCharges(AccountRead.CARD, List.of(account, card)), _ -> true),
                CARD_BLOCKED_FIELD, blockedCards.contains(List.of(account, card)) ? 1L : 0L);
    }

    private long countApprovals(String account) {
        return listCharges(AccountRead.ACCOUNT, List.of(account)).stream()
                .filter(StoredCharge::isApproved)
                .count();
    }

    private List<StoredCharge> listCharges(int keyIndex, List<String> key) {
        return chargesById.values().stream()
                .filter(charge -> keyIndex == AccountRead.MERCHANT
                        ? charge.request.merchant().equals(key.getFirst())
                        : Stream.of(charge.request.account(), charge.request.card(), charge.request.merchant())
                                .limit(key.size())
                                .toList()
                                .equals(key))
                .toList();
    }

    private static long sumOpenAmounts(List<StoredCharge> charges, Predicate<StoredCharge> condition) {
        return charges.stream()
                .filter(StoredCharge::isApproved)
                .filter(condition)
                .mapToLong(StoredCharge::openAmount)
                .sum();
    }

    private static double computeDeviation(List<StoredCharge> charges, long sum) {
        long squareSum = charges.stream()
                .mapToLong(charge -> charge.openAmount * charge.openAmount)
                .sum();
        return Math.sqrt((double) (charges.size() * squareSum - sum * sum)) / charges.size();
    }

    private static boolean isRecent(StoredCharge charge, long asOf) {
        return charge.time > asOf - SimulatedCluster.SHORT_WINDOW_MILLIS;
    }
}
