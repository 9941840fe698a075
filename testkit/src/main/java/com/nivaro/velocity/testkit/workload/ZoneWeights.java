package com.nivaro.velocity.testkit.workload;

import java.util.Arrays;

/** The workload's {@code zone_weights}: the zones' relative shares of the requests, in the order of their names. */
public final class ZoneWeights {
    private final int[] weights;

    ZoneWeights(String text) {
        if (!text.matches("([1-9][0-9]{0,5}( [1-9][0-9]{0,5}){2})?")) {
            throw new IllegalArgumentException(
                    "workload parameter zone_weights is '%s'; expected three integers from 1 to 999999, such as '7 2 1'"
                            .formatted(text));
        }
        weights = text.isEmpty()
                ? new int[0]
                : Arrays.stream(text.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
    }

    public boolean isEven() {
        return weights.length == 0;
    }

    /** Returns the index among the first {@code zoneCount} zones at {@code quantile}, which is from 0 to below 1. */
    public int findZone(double quantile, int zoneCount) {
        int totalWeight = 0;
        for (int index = 0; index < zoneCount; index++) {
            totalWeight += weights[index];
        }
        int zoneIndex = 0;
        for (int remainder = (int) (quantile * totalWeight); remainder >= weights[zoneIndex]; zoneIndex++) {
            remainder -= weights[zoneIndex];
        }
        return zoneIndex;
    }
}
