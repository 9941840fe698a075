package com.nivaro.velocity.engine.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LatchWeightsTest {
    /** The hashes share their low bits in groups, so probes are long and wrap around. */
    @Property(seed = "1", tries = 10)
    void matchesAMapWhileItGrowsAndShrinks(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LatchWeights weights = new LatchWeights();
        Map<Long, Long> expected = new HashMap<>();
        for (int step = 0; step < 400_000; step++) {
            long hash = random.nextLong(4) << 40 | (random.nextLong(step < 10_000 ? 1000 : 5) * 3 - 4 & 0xFFFFF);
            long previous = expected.getOrDefault(hash, 0L);
            long difference = previous > 0 && random.nextInt(3) > 0 ? -previous : random.nextLong(1, 3);
            expected.put(hash, previous + difference);
            if (weights.addWeight(hash, difference) != previous + difference) {
                fail("hash=%s has a wrong weight at step=%s", hash, step);
            }
            if (step == 10_000) {
                expected.forEach(
                        (key, weight) -> assertThat(weights.getWeight(key)).isEqualTo(weight));
                expected.entrySet().stream()
                        .filter(entry -> entry.getValue() > 0)
                        .forEach(entry -> weights.addWeight(entry.getKey(), -entry.getValue()));
                expected.clear();
            }
        }
        expected.forEach((key, weight) -> assertThat(weights.getWeight(key)).isEqualTo(weight));
    }
}
