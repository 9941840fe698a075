package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillRatioTest {
    @Test
    void comparesTheRecordsOfTheLargestTableWithTheLimitOf32GiB() {
        try (WindowStore store = new WindowStore(List.of(new WindowSpec(1000, 2)), 1)) {
            assertThat(store.getFillRatio()).isZero();
            for (int index = 0; index < 4096; index++) {
                byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
                store.add(store.hashKey(key, 0, key.length), key, 0, key.length, 1, new long[] {1, 1}, 1, null);
            }

            assertThat(store.getFillRatio()).isCloseTo(4096.0 * 64 / (32L << 30), withinPercentage(1));
        }
    }
}
