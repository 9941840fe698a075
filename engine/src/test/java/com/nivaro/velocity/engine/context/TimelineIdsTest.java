package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineIdsTest {
    @Test
    void sharesAnIdAmongPartitionsButNeverRepeatsItInOne() {
        TimelineIds ids = new TimelineIds();
        int[] partitions = {0, 1, 2, 1, 0, 3, 0};

        assertThat(IntStream.range(0, partitions.length)
                        .mapToLong(index -> ids.selectId(partitions[index], new UUID(index, 0))
                                .getMostSignificantBits()))
                .containsExactly(0L, 0L, 0L, 3L, 3L, 3L, 6L);
    }
}
