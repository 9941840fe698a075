package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits that change in the memory of a store. */
class DamagedWindowTest {
    private static final int KEY_COUNT = 5000;
    private static final int PAGE_COUNT = 20;

    private final WindowStore store = new WindowStore(List.of(new WindowSpec(60_000, 2)), 1);

    @BeforeEach
    void addEvents() {
        for (int number = 0; number < 3 * KEY_COUNT; number++) {
            byte[] key = new ByteWriter().writeInt(number % KEY_COUNT).toByteArray();
            long time = 10L * number;
            store.add(store.hashKey(key, 0, 4), key, 0, 4, time, new long[] {1, number}, time, null);
            store.sweep(time);
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void findsAFlippedBitInEachTotalOfBothEdges(int wordIndex) {
        assertThat(IntStream.range(0, PAGE_COUNT)).allMatch(_ -> store.verifyNextPages());

        flipBit(getKeys().getContent(RecordPool.getFirstId(2)) + (long) wordIndex * Long.BYTES);

        assertThat(IntStream.range(0, PAGE_COUNT)).anyMatch(_ -> !store.verifyNextPages());
    }

    @Test
    void visitsEveryKeyInBoundedStepsAndFindsAFlippedBitInOne() {
        KeyCursor cursor = new KeyCursor();
        Set<Integer> keys = new HashSet<>();
        while (!store.visitKeys(cursor, 100, key -> keys.add(new ByteReader(key.toByteArray()).readInt()))) {}
        assertThat(keys).hasSize(KEY_COUNT);
        assertThat(cursor.hasDamagedKey()).isFalse();

        flipBit(getKeys().getRecords().getAddress(RecordPool.getFirstId(2)) + Long.BYTES);

        while (!store.visitKeys(cursor, 100, _ -> true)) {}
        assertThat(cursor.hasDamagedKey()).isTrue();
    }

    private KeyTable getKeys() {
        return store.listKeyTables().getFirst();
    }

    private static void flipBit(long address) {
        putLong(address, getLong(address) ^ 1 << 27);
    }
}
