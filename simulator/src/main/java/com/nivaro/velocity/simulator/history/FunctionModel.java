package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.cluster.SimulatedCluster.DISTINCT_CAP;
import static com.nivaro.velocity.simulator.cluster.SimulatedCluster.RESOLUTION_MILLIS;
import static com.nivaro.velocity.simulator.cluster.SimulatedCluster.SHORT_WINDOW_MILLIS;

import com.nivaro.velocity.protocol.frame.AggregateValues.LowerBound;
import com.nivaro.velocity.simulator.history.Model.Charge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The brute-force values of the aggregates that follow the plain counts and sums in the simulator's schema. */
final class FunctionModel {
    private FunctionModel() {}

    /** {@code refundedAmounts} gives the refunds of a charge that the answer reflects. Null is an empty optional. */
    static List<Optional<?>> computeValues(
            List<Charge> charges, ToLongFunction<Charge> refundedAmounts, long asOf, boolean isMerchant) {
        List<Charge> sorted = charges.stream()
                .sorted(Comparator.comparingLong(Charge::time)
                        .thenComparingLong(charge -> charge.position().offset()))
                .toList();
        long startTime = asOf - SHORT_WINDOW_MILLIS + 1;
        List<Charge> exact = listChargesFrom(sorted, startTime);
        List<Charge> coarse = listChargesFrom(sorted, startTime - startTime % RESOLUTION_MILLIS);
        long distinctCount = exact.stream()
                .map(charge ->
                        isMerchant ? charge.append().card() : charge.append().merchant())
                .distinct()
                .count();
        List<Optional<?>> values = new ArrayList<>();
        values.add(Optional.of(sorted.stream().mapToLong(refundedAmounts).sum()));
        values.add(Optional.of(exact.stream()
                .filter(charge -> refundedAmounts.applyAsLong(charge) == 0)
                .count()));
        values.add(coarse.stream().mapToLong(refundedAmounts).average().stream()
                .boxed()
                .findAny());
        values.add(streamAmounts(exact).min(Long::compare));
        values.add(streamAmounts(coarse).max(Long::compare));
        values.add(Optional.of(distinctCount > DISTINCT_CAP ? new LowerBound(DISTINCT_CAP + 1) : distinctCount));
        // On a merchant, equal times are ordered by the arrival of their deltas, which a client does not see.
        if (!isMerchant) {
            Function<Charge, String> getMerchant = charge -> charge.append().merchant();
            values.add(coarse.stream().findFirst().map(getMerchant));
            values.add(sorted.reversed().stream().findFirst().map(getMerchant));
        }
        return values;
    }

    private static List<Charge> listChargesFrom(List<Charge> charges, long startTime) {
        return charges.stream().filter(charge -> charge.time() >= startTime).toList();
    }

    private static Stream<Long> streamAmounts(List<Charge> charges) {
        return charges.stream().map(charge -> charge.append().amount());
    }
}
