package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Like {@link StoreCrashTest}, while keys are erased: no other record changes, and a purged key is in no file. */
class PurgeCrashTest {
    private static final int SEED_COUNT = Integer.getInteger("store.seeds", 30);

    @Test
    void removesOnlyTheErasedKeysAcrossFaultsAndTransfers() {
        Map<String, Long> counts = new TreeMap<>();
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            StoreCrashRun.runSeed(seed, _ -> false, true)
                    .forEach((name, count) -> counts.merge(name, count, Long::sum));
        }
        assertThat(counts)
                .containsKeys("CRASH in maintenance", "NO_SPACE in maintenance", "installed_transfers", "purges");
    }
}
