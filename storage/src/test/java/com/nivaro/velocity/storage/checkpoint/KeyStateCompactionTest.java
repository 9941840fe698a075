package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordExpiry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyStateCompactionTest {
    private static final int HOT_KEY_COUNT = 20_000;
    private static final int COLD_KEYS_PER_CHECKPOINT = 100;
    private static final int CHECKPOINT_COUNT = 25;

    private final AtomicBoolean isFinished = new AtomicBoolean();
    private final AtomicInteger durableCount = new AtomicInteger();

    /** Every checkpoint updates half of the hot keys, and adds cold keys, which only a compaction writes again. */
    @Test
    void reclaimsReplacedStateBesideCheckpointsAndLookups(@TempDir Path directory) throws Exception {
        try (var fixture = new StoreFixture(directory, 0);
                ExecutorService threads = Executors.newFixedThreadPool(2)) {
            List<Future<?>> tasks = List.of(
                    threads.submit(() -> {
                        while (!isFinished.get()) {
                            fixture.runMaintenance();
                            Thread.sleep(1);
                        }
                        return true;
                    }),
                    threads.submit(() -> {
                        for (var random = new Random(1); !isFinished.get(); ) {
                            assertCurrent(fixture, random.nextInt(HOT_KEY_COUNT), random.nextInt(CHECKPOINT_COUNT));
                        }
                        return true;
                    }));
            try {
                for (int number = 0; number < CHECKPOINT_COUNT; number++) {
                    writeStates(fixture, number);
                }
            } finally {
                isFinished.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
            fixture.runMaintenance();
            fixture.reopenStore();

            assertThat(fixture.getCounter("stored_record_count")).isLessThan(150_000);
            for (int index = 0; index < HOT_KEY_COUNT; index += 7) {
                assertCurrent(fixture, index, index % CHECKPOINT_COUNT);
            }
        }
    }

    private void writeStates(StoreFixture fixture, int number) throws IOException {
        byte[] value = TestRecords.createStateValue(number);
        fixture.writeRecords(RecordExpiry.NONE, records -> {
            for (int index = number % 2; index < HOT_KEY_COUNT; index += 2) {
                TestRecords.putRecord(records, TestRecords.createStateKey("hot-" + index), value);
            }
            for (int index = 0; index < COLD_KEYS_PER_CHECKPOINT; index++) {
                TestRecords.putRecord(records, TestRecords.createStateKey(number + "-" + index), value);
            }
        });
        durableCount.incrementAndGet();
    }

    private void assertCurrent(StoreFixture fixture, int hotIndex, int coldNumber) throws IOException {
        int count = durableCount.get();
        List<byte[]> values = fixture.store.readRecords(List.of(
                TestRecords.createStateKey("hot-" + hotIndex),
                TestRecords.createStateKey(coldNumber + "-" + hotIndex % COLD_KEYS_PER_CHECKPOINT)));
        if (count >= 2) {
            assertThat(TestRecords.readStateNumber(values.getFirst())).isGreaterThanOrEqualTo(count - 2);
        }
        if (coldNumber < count) {
            assertThat(values.getLast()).isEqualTo(TestRecords.createStateValue(coldNumber));
        }
    }
}
