package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class WindowStorePropertyTest {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long[] WINDOW_MILLIS = {1, 2, 50, 1000, 300_000, DAY_MILLIS, 400 * DAY_MILLIS};
    private static final long[] EXTREME_VALUES = {
        Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 2, -2, -3, (1 << 28) - 1, 1 << 28, -(1 << 28), -(1 << 28) - 1
    };
    private static final int STEP_COUNT = 5000;

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesBruteForceModelAndFreesEverything(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<WindowSpec> windows = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(_ -> new WindowSpec(chooseValue(random, WINDOW_MILLIS), random.nextInt(1, 6)))
                .toList();
        List<String> keys = IntStream.range(0, 1 << random.nextInt(10))
                .mapToObj(_ -> generateKey(random))
                .toList();
        long windowMillis = windows.getFirst().windowMillis();
        long eventsPerWindow = 1L << random.nextInt(2, 14);
        int irregularPercent = (int) chooseValue(random, 0, 2, 50);
        long logTime = chooseValue(random, 0, 1_800_000_000_000L);

        try (var checked = new CheckedStore(windows, seed, random.nextInt(4) == 0 ? 0x8000_0003L : -1)) {
            for (int step = 0; step < STEP_COUNT; step++) {
                logTime += (random.nextLong(2 * windowMillis) + random.nextLong(eventsPerWindow)) / eventsPerWindow;
                logTime += random.nextInt(2000) == 0 ? random.nextLong(3 * windowMillis) : 0;
                String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
                checked.store.prefetch(checked.hashKey(key));
                for (int count = random.nextInt(200) == 0 ? 100 : 0; count > 0; count--) {
                    checked.store.prefetch(checked.hashKey(keys.get(random.nextInt(keys.size()))));
                }
                switch (random.nextInt(40)) {
                    case 0 -> checked.sweepOnce(logTime, logTime + generateReadAhead(random, windowMillis));
                    case 1 -> checked.checkRead(key, logTime + random.nextLong(2 * windowMillis));
                    case 2 -> checked.checkRead(key, logTime + generateReadAhead(random, windowMillis));
                    case 3 -> {
                        checked.store.setLogTime(logTime);
                        checked.checkRead(key, logTime);
                    }
                    default -> {
                        long[] values = IntStream.range(0, checked.getColumnCount())
                                .mapToLong(column -> generateValue(random, column, irregularPercent))
                                .toArray();
                        long eventTime = logTime + generateTimeOffset(random, windowMillis, irregularPercent);
                        checked.addEvent(key, eventTime, logTime, random.nextInt(30) == 0, values);
                    }
                }
            }
            checked.checkAllKeys(logTime);
            // A table whose events have all expired is freed at once, so a later event keeps the first digit's.
            logTime += 10_000 * DAY_MILLIS;
            checked.addEvent(
                    "last",
                    logTime,
                    logTime - 9_999 * DAY_MILLIS,
                    true,
                    LongStream.generate(() -> 1).limit(checked.getColumnCount()).toArray());
            checked.sweepFully(logTime);
            assertThat(checked.store.getKeyCount()).isOne();
            checked.checkAllKeys(logTime);
            checked.sweepFully(logTime + 10_000 * DAY_MILLIS);
            assertThat(checked.store.getKeyCount()).isZero();
            assertThat(checked.store.getAllocatedBytes()).isZero();
        }
    }

    /** Bursts exceed the slices in which edges move, and jumps leave both edges in the middle of their work. */
    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesModelWhileEdgesLagAndMoveBack(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        long windowMillis = chooseValue(random, 3, 200, 300_000);
        int keyCount = 1 << random.nextInt(3, 14);
        long logTime = 1_800_000_000_000L;
        try (var checked = new CheckedStore(List.of(new WindowSpec(windowMillis, 2)), seed, -1)) {
            for (int step = 0; step < 150; step++) {
                logTime += random.nextLong(1 + windowMillis / chooseValue(random, 1, 3, 50, 50, 50));
                long spreadMillis = chooseValue(random, 1, 1 + windowMillis / 100, windowMillis);
                for (long count = chooseValue(random, 0, 1, 30, 30, 30, 3000); count > 0; count--) {
                    String key = "key " + random.nextInt(1 + random.nextInt(keyCount));
                    long eventTime = logTime - random.nextLong(spreadMillis);
                    checked.addEvent(key, eventTime, logTime, random.nextInt(500) == 0, 1, generateValue(random, 1, 1));
                }
                for (int count = random.nextInt(4); count > 0; count--) {
                    checked.sweepOnce(logTime, logTime + generateReadAhead(random, windowMillis));
                }
                for (int count = random.nextInt(4); count > 0; count--) {
                    long asOf = logTime + generateReadAhead(random, windowMillis);
                    checked.checkRead("key " + random.nextInt(1 + random.nextInt(keyCount)), asOf);
                }
            }
            checked.checkAllKeys(logTime + windowMillis / 2);
            checked.checkAllKeys(logTime);
        }
    }

    /** Reads are a few milliseconds ahead of log time, and some events arrive just before they expire. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesModelWhileReadsScanTheEntriesAfterLogTime(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        long windowMillis = chooseValue(random, 30, 200);
        int keyCount = 1 << random.nextInt(8, 14);
        long eventsPerMilli = chooseValue(random, 2, 40, 400);
        long logTime = 1_800_000_000_000L;
        try (var checked = new CheckedStore(List.of(new WindowSpec(windowMillis, 2)), seed, -1)) {
            for (int step = 0; step < 300; step++) {
                logTime += random.nextInt(50) == 0 ? 25 : random.nextInt(3);
                for (long count = eventsPerMilli; count > 0; count--) {
                    String key = "key " + random.nextInt(keyCount);
                    long eventTime = logTime - random.nextLong(chooseValue(random, 10, 10, windowMillis));
                    checked.addEvent(key, eventTime, logTime, random.nextInt(100) == 0, 1, generateValue(random, 1, 1));
                    if (random.nextInt(10) == 0) {
                        checked.checkRead(key, logTime + random.nextInt(20));
                    }
                }
                checked.checkRead("key " + random.nextInt(keyCount), logTime + random.nextInt(20));
                checked.sweepOnce(logTime, logTime + random.nextInt(20));
            }
        }
    }

    private static long generateReadAhead(SplittableRandom random, long windowMillis) {
        return random.nextLong(1 + chooseValue(random, 0, 5, windowMillis / 10, windowMillis));
    }

    /** Keys differ in few bytes, and zero bytes test the padding. */
    private static String generateKey(SplittableRandom random) {
        char[] characters = new char[random.nextBoolean() ? random.nextInt(14) : (int) chooseValue(random, 17, 258)];
        if (characters.length > 0) {
            characters[random.nextInt(characters.length)] = (char) random.nextInt(256);
        }
        return new String(characters);
    }

    private static long generateValue(SplittableRandom random, int column, int irregularPercent) {
        if (random.nextInt(100) >= irregularPercent) {
            return column % 2 == 0 ? 1 : random.nextInt(1 << 20);
        }
        return random.nextBoolean() ? chooseValue(random, EXTREME_VALUES) : random.nextLong() >> random.nextInt(64);
    }

    private static long generateTimeOffset(SplittableRandom random, long windowMillis, int irregularPercent) {
        if (random.nextInt(100) >= irregularPercent) {
            return -random.nextLong(1 + Math.min(300, windowMillis));
        }
        return chooseValue(
                random,
                0,
                -windowMillis,
                1 - windowMillis,
                -random.nextLong(2 * windowMillis),
                random.nextLong(10_001),
                // A delta can be further ahead of its destination's log time than an event may be of its source's.
                random.nextLong(1L << random.nextInt(36)));
    }

    private static long chooseValue(SplittableRandom random, long... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
