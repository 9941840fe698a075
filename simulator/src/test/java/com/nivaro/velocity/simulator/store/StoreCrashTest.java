package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real store on the simulated file system. {@code -Dstore.seeds} runs more seeds. */
class StoreCrashTest {
    private static final int SEED_COUNT = Integer.getInteger("store.seeds", 30);

    @Test
    void holdsACommittedCheckpointAfterEveryFaultAndReportsDamage() {
        Map<String, Long> counts = new TreeMap<>();
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            StoreCrashRun.runSeed(seed, _ -> false).forEach((name, count) -> counts.merge(name, count, Long::sum));
        }
        assertThat(counts)
                .containsKeys(
                        "CRASH in checkpoint",
                        "CRASH in maintenance",
                        "CRASH in open",
                        "CRASH in snapshot",
                        "CRASH in transfer",
                        "DEVICE_ERROR in checkpoint",
                        "NO_SPACE in checkpoint",
                        "installed_transfers",
                        "reported_damages",
                        "resets",
                        "reused_files",
                        "verified_snapshots");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/state",
                ".*/partition-0",
                ".*/partition-0/manifest.tmp",
                ".*/store-\\d+",
                ".*/store-\\d+/segment-.*",
                ".*/store-\\d+/dictionary-.*",
                ".*/store-\\d+/index-.*",
                ".*/store-\\d+/window-.*",
                ".*/incoming/.*"
            })
    void failsWithoutTheFsyncOf(String pathRegex) {
        Pattern pattern = Pattern.compile(pathRegex);
        assertThatThrownBy(() -> {
                    for (long seed = 1; seed <= SEED_COUNT; seed++) {
                        StoreCrashRun.runSeed(
                                seed, path -> pattern.matcher(path.toString()).matches());
                    }
                })
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void replaysTheSameEventsFromTheSameSeed() {
        for (long seed = 1; seed <= 3; seed++) {
            assertThat(StoreCrashRun.runSeed(seed, _ -> false)).isEqualTo(StoreCrashRun.runSeed(seed, _ -> false));
        }
    }
}
