package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A store beside a brute-force model that keeps every event. Each total that the store returns is compared. */
final class CheckedStore implements AutoCloseable {
    private static final int KEY_OFFSET = 3;

    final WindowStore store;
    private final long[] windowMillisByColumn;
    private final long hashMask;
    private final Map<String, List<Event>> eventsByKey = new HashMap<>();

    private record Event(long time, long[] values) {}

    /** A {@code hashMask} with few bits forces collisions. */
    CheckedStore(List<WindowSpec> windows, long hashSeed, long hashMask) {
        this.hashMask = hashMask;
        store = new WindowStore(windows, hashSeed);
        windowMillisByColumn = windows.stream()
                .<Long>mapMulti((window, sink) -> {
                    for (int column = 0; column < window.columnCount(); column++) {
                        sink.accept(window.windowMillis());
                    }
                })
                .mapToLong(Long::longValue)
                .toArray();
    }

    CheckedStore(WindowSpec window) {
        this(List.of(window), 1, -1);
    }

    int getColumnCount() {
        return windowMillisByColumn.length;
    }

    void addEvent(String key, long eventTime, long logTime, boolean checksTotals, long... values) {
        eventsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(new Event(eventTime, values));
        byte[] array = encodeKey(key);
        long[] totals = checksTotals ? createDirtyTotals() : null;
        store.add(hashKey(key), array, KEY_OFFSET, key.length(), eventTime, values, logTime, totals);
        if (checksTotals) {
            checkTotals(key, logTime, totals);
        }
    }

    void checkRead(String key, long asOf) {
        long[] totals = createDirtyTotals();
        store.read(hashKey(key), encodeKey(key), KEY_OFFSET, key.length(), asOf, totals);
        checkTotals(key, asOf, totals);
    }

    void checkAllKeys(long asOf) {
        eventsByKey.keySet().forEach(key -> checkRead(key, asOf));
    }

    void sweepOnce(long logTime, long readTime) {
        store.setReadTime(readTime);
        store.sweep(logTime);
    }

    /** Returns the number of calls that it took to catch up. */
    int sweepFully(long logTime) {
        return sweepFully(logTime, logTime);
    }

    int sweepFully(long logTime, long readTime) {
        int callCount = 1;
        store.setReadTime(readTime);
        while (store.sweep(logTime)) {
            callCount++;
        }
        return callCount;
    }

    long hashKey(String key) {
        return store.hashKey(encodeKey(key), KEY_OFFSET, key.length()) & hashMask;
    }

    @Override
    public void close() {
        store.close();
    }

    private long[] createDirtyTotals() {
        long[] totals = new long[2 * getColumnCount()];
        Arrays.fill(totals, 77);
        return totals;
    }

    private void checkTotals(String key, long asOf, long[] totals) {
        long[] expected = new long[totals.length];
        for (int column = 0; column < getColumnCount(); column++) {
            BigInteger sum = BigInteger.ZERO;
            for (Event event : eventsByKey.getOrDefault(key, List.of())) {
                if (event.time() > asOf - windowMillisByColumn[column]) {
                    sum = sum.add(BigInteger.valueOf(event.values()[column]));
                }
            }
            expected[2 * column] = sum.longValue();
            expected[2 * column + 1] = sum.shiftRight(64).longValueExact();
        }
        if (!Arrays.equals(totals, expected)) {
            assertThat(totals).as("key=%s asOf=%s", key, asOf).isEqualTo(expected);
        }
    }

    private static byte[] encodeKey(String key) {
        return ("#".repeat(KEY_OFFSET) + key).getBytes(StandardCharsets.ISO_8859_1);
    }
}
