package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowStoreTest {
    private static final long WINDOW_MILLIS = 300_000;
    private static final WindowSpec WINDOW = new WindowSpec(WINDOW_MILLIS, 2);
    private static final long START_TIME = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void excludesEventExactlyOneWindowOld() {
        try (var checked = new CheckedStore(WINDOW)) {
            byte[] key = {1};
            long hash = checked.store.hashKey(key, 0, 1);
            long[] totals = new long[4];
            checked.store.add(hash, key, 0, 1, START_TIME, new long[] {1, -5}, START_TIME, null);
            checked.store.read(hash, key, 0, 1, START_TIME + WINDOW_MILLIS, totals);
            assertThat(totals).containsExactly(0, 0, 0, 0);
            checked.store.read(hash, key, 0, 1, START_TIME + WINDOW_MILLIS - 1, totals);
            assertThat(totals).containsExactly(1, 0, -5, -1);
        }
    }

    @Test
    void sumsExtremeValuesOfOneMillisecondWithoutWrapping() {
        try (var checked = new CheckedStore(WINDOW)) {
            for (int count = 0; count < 20_000; count++) {
                checked.addEvent("key", START_TIME, START_TIME, count % 999 == 0, Long.MAX_VALUE, Long.MIN_VALUE);
            }
            checked.checkRead("key", START_TIME + WINDOW_MILLIS - 1);
            checked.checkRead("key", START_TIME + WINDOW_MILLIS);
        }
    }

    @Test
    void supportsMaximumColumnCountAndWindowLength() {
        try (var checked = new CheckedStore(new WindowSpec(Long.MAX_VALUE, WindowSpec.MAX_COLUMN_COUNT))) {
            for (int count = 0; count < 500; count++) {
                long[] values = random.longs(WindowSpec.MAX_COLUMN_COUNT).toArray();
                checked.addEvent("key", random.nextLong(START_TIME), START_TIME, count % 50 == 49, values);
            }
        }
    }

    @Test
    void storesEventOfDenseKeyInUnderTwelveBytes() {
        try (var checked = new CheckedStore(WINDOW)) {
            for (int count = 0; count < 1_000_000; count++) {
                long logTime = START_TIME + count / 100;
                checked.addEvent("key", logTime - random.nextInt(300), logTime, false, 1, random.nextInt(9999));
            }
            checked.checkRead("key", START_TIME + WINDOW_MILLIS + 1000);
            assertThat(checked.store.getAllocatedBytes()).isLessThan(1_000_000 * 12);
        }
    }

    @Test
    void sweepPreparesReadsOfIdleStoreInSlicesWithoutExpiringEvents() {
        try (var checked = new CheckedStore(WINDOW)) {
            long logTime = START_TIME + 50_000;
            for (long time = START_TIME; time <= logTime; time++) {
                checked.addEvent("key " + time % 100, time, time, false, 1, time % 999);
            }
            long readTime = logTime + WINDOW_MILLIS - 10_000;
            assertThat(checked.sweepFully(logTime, readTime)).isGreaterThan(30);
            checked.checkAllKeys(readTime);
            // Totals at log time neither use nor move the edge of reads.
            checked.addEvent("key 1", START_TIME, logTime + 1, true, 1, 5);
            checked.store.setLogTime(logTime + WINDOW_MILLIS - 49_990);
            checked.checkAllKeys(logTime + WINDOW_MILLIS - 49_990);
            assertThat(checked.sweepFully(logTime + WINDOW_MILLIS - 49_990, readTime))
                    .isOne();
            checked.checkAllKeys(readTime);
        }
    }

    @Test
    void shrinksAfterPeakAlthoughScatteredKeysStayActive() {
        try (var checked = new CheckedStore(WINDOW)) {
            int keyCount = 300_000;
            for (int key = 0; key < keyCount; key++) {
                checked.addEvent("key " + key, START_TIME, START_TIME, false, 1, key);
            }
            long peakBytes = checked.store.getAllocatedBytes();
            long logTime = START_TIME;
            for (int round = 0; round < 12; round++) {
                logTime += WINDOW_MILLIS / 3;
                for (int key = 0; key < keyCount; key += 500) {
                    checked.addEvent("key " + key, logTime, logTime, true, 1, key);
                }
                checked.checkRead("key 299500", logTime + WINDOW_MILLIS / 2);
                checked.sweepFully(logTime);
            }
            assertThat(checked.store.getKeyCount()).isEqualTo(keyCount / 500);
            assertThat(checked.store.getAllocatedBytes()).isLessThan(peakBytes / 4);
        }
    }

    @Test
    void keepsDenseKeyExactWithLateEventsAndFreesItInSlices() {
        try (var checked = new CheckedStore(WINDOW)) {
            long logTime = START_TIME;
            long filledBytes = 0;
            for (int count = 1; count <= 400_000; count++) {
                logTime += 3;
                long lateness = random.nextLong(random.nextInt(100) == 0 ? WINDOW_MILLIS : 300);
                checked.addEvent("key", logTime - lateness, logTime, count % 20_000 == 0, 1, random.nextInt(1 << 20));
                filledBytes = count == 110_000 ? checked.store.getAllocatedBytes() : filledBytes;
            }
            assertThat(checked.store.getAllocatedBytes()).isLessThan(filledBytes * 3 / 2);
            for (int count = 0; count < 30; count++) {
                checked.checkRead("key", logTime + random.nextLong(WINDOW_MILLIS));
            }
            assertThat(checked.sweepFully(logTime + WINDOW_MILLIS - 1000)).isGreaterThan(4);
            checked.sweepFully(logTime + WINDOW_MILLIS);
            assertThat(checked.store.getAllocatedBytes()).isZero();
        }
    }

    @Test
    void reusesMemoryOfIdleKeysAndShrinksAfterPeak() {
        long initialBytes = NativeMemory.getAllocatedBytes();
        try (var checked = new CheckedStore(WINDOW)) {
            long[] bytesByWindow = new long[16];
            long logTime = START_TIME;
            for (int window = 0; window < bytesByWindow.length; window++) {
                for (long end = logTime + WINDOW_MILLIS; logTime < end; logTime += window < 4 ? 4 : 200) {
                    String key = Long.toString(logTime / 8 - random.nextInt(500), random.nextBoolean() ? 36 : 8);
                    checked.addEvent(key, logTime, logTime, true, 1, random.nextInt(1 << 20));
                    checked.sweepFully(logTime);
                }
                bytesByWindow[window] = checked.store.getAllocatedBytes();
                if (window == 4) {
                    checked.checkAllKeys(logTime);
                }
            }
            checked.checkAllKeys(logTime);
            assertThat(bytesByWindow[3]).isLessThanOrEqualTo(bytesByWindow[1] + NativeMemory.HUGE_PAGE_BYTES);
            assertThat(bytesByWindow[15])
                    .isLessThan(LongStream.of(bytesByWindow).max().orElseThrow() / 2);
            assertThat(checked.store.getKeyCount()).isBetween(1000L, 2000L);
        }
        assertThat(NativeMemory.getAllocatedBytes()).isEqualTo(initialBytes);
    }

    @Test
    void allocatesLittleForNearlyEmptyStore() {
        try (var checked = new CheckedStore(WINDOW)) {
            assertThat(checked.store.getAllocatedBytes()).isZero();
            checked.addEvent("key", START_TIME, START_TIME, true, 1, 2);
            assertThat(checked.store.getAllocatedBytes()).isEqualTo(1024);
        }
    }

    @Test
    void rejectsUnrepresentableTimeAndUseAfterClose() {
        var checked = new CheckedStore(WINDOW);
        assertThatIllegalStateException()
                .isThrownBy(() -> checked.addEvent("key", 1L << 47, START_TIME, false, 1, 2))
                .withMessageContaining("eventTime");
        checked.close();
        checked.close();
        assertThatIllegalStateException()
                .isThrownBy(() -> checked.checkRead("key", START_TIME))
                .withMessageContaining("closed");
    }
}
