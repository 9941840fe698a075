package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Requests;
import org.junit.jupiter.api.Test;

class ShortenedTableTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final int KEY_COUNT = 20;
    private static final int ENTRY_COUNT = 40_000;

    @Test
    void aSweepFreesTheOlderEntriesOfKeysWithoutNewEvents() {
        try (SumTable table = new SumTable(new TimeWindow.Sliding(ENTRY_COUNT, 1), false)) {
            for (long time = TIME - ENTRY_COUNT + 1; time <= TIME; time++) {
                for (int key = 0; key < KEY_COUNT; key++) {
                    table.addNumber(createKey(key), time, key, 0, TIME);
                }
            }
            long startBytes = table.getAllocatedBytes();

            table.shortenWindow(new TimeWindow.Sliding(1000, 1));
            while (table.sweepSlice(TIME)) {}

            assertThat(table.getAllocatedBytes()).isLessThan(startBytes / 3);
            long[] result = new long[2];
            for (int key = 0; key < KEY_COUNT; key++) {
                table.loadResult(createKey(key), TIME, result, 0);
                assertThat(result).containsExactly(1000L * key, 0);
            }
        }
    }

    private static WindowKey createKey(int key) {
        byte[] text = Requests.encodeText("k" + key);
        return new WindowKey().wrap(key * 0x9E3779B97F4A7C15L, text, 0, text.length);
    }
}
