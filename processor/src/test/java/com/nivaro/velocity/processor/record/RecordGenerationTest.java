package com.nivaro.velocity.processor.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.nivaro.velocity.processor.memory.BlockPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class RecordGenerationTest {
    private final Random random = new Random(1);

    @Test
    void matchesMapForRandomKeysIncludingHashCollisions() {
        // 250,000 keys contain about 7 pairs with equal 32-bit hashes.
        assertMatchesMap(250_000, i -> createBytes(27), i -> createBytes(25));
    }

    @Test
    void matchesMapForTimeOrderedKeys() {
        assertMatchesMap(
                20_000,
                i -> ByteBuffer.allocate(12)
                        .putLong(1_800_000_000_000L + i / 50)
                        .putInt(random.nextInt())
                        .array(),
                i -> createBytes(4));
    }

    @Test
    void matchesMapForDuplicatesAndKeysThatArePrefixesOfOthers() {
        for (int recordCount : new int[] {0, 1, 2, 16, 17, 31, 32, 33, 20_000}) {
            for (int commonPrefixBytes : new int[] {0, 6, 500}) {
                assertMatchesMap(
                        recordCount,
                        i -> {
                            byte[] key = new byte[commonPrefixBytes + random.nextInt(17)];
                            for (int j = commonPrefixBytes; j < key.length; j++) {
                                key[j] = (byte) (random.nextInt(4) == 0 ? 0xFF : 0);
                            }
                            return key;
                        },
                        i -> createBytes(random.nextInt(9)));
            }
        }
    }

    @Test
    void storesRecordsAroundAndAboveBlockSize() {
        assertMatchesMap(
                100,
                i -> createBytes(8),
                i -> createBytes(i % 2 == 0 ? 3 : BlockPool.BLOCK_BYTES - 40 + i / 2 + i / 90 * 100_000));
    }

    @Test
    void allocatesNothingWhileEmptyAndRefusesUseAfterClose() {
        var generation = new RecordGeneration(1);
        assertThat(generation.getAllocatedBytes()).isZero();
        generation.put(new byte[1], 0, 1, new byte[1], 0, 1);
        RecordCursor cursor = generation.openCursor();
        generation.close();
        generation.close();
        assertThat(generation.getAllocatedBytes()).isZero();
        assertThatIllegalStateException().isThrownBy(() -> generation.get(new byte[1]));
        assertThatIllegalStateException().isThrownBy(cursor::moveToNext);
    }

    @Test
    void putsBatchesAcrossBlocksIntoAnIndexThatExpectsMoreOrFewerRecords() {
        for (int expectedRecordCount : new int[] {0, 10_000, 1_000_000}) {
            Map<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
            RecordBatch batch = new RecordBatch();
            try (var generation = new RecordGeneration(1, expectedRecordCount)) {
                for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
                    batch.clear();
                    for (int remainingCount = random.nextInt(1000); remainingCount > 0; remainingCount--) {
                        byte[] key = createBytes(1 + random.nextInt(6));
                        byte[] value = createBytes(random.nextInt(2000) == 0 ? 40_000 : random.nextInt(60));
                        batch.beginRecord(key, 0, key.length).writeBytes(value);
                        batch.endRecord();
                        expected.put(key, value);
                    }
                    generation.putAll(batch);
                }
                assertThat(generation.getRecordCount()).isEqualTo(expected.size());
                expected.forEach((key, value) -> assertArrayEquals(value, generation.get(key)));
            }
        }
    }

    private void assertMatchesMap(int putCount, IntFunction<byte[]> keys, IntFunction<byte[]> values) {
        Map<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        List<Map.Entry<byte[], byte[]>> expectedPuts = new ArrayList<>();
        try (var generation = new RecordGeneration(random.nextLong())) {
            for (int i = 0; i < putCount; i++) {
                byte[] key = keys.apply(i);
                byte[] value = values.apply(i);
                assertArrayEquals(expected.put(key, value), generation.get(key));
                expectedPuts.add(Map.entry(key, value));
                byte[] buffer = ByteBuffer.allocate(1 + key.length + value.length)
                        .put((byte) 7)
                        .put(key)
                        .put(value)
                        .array();
                generation.put(buffer, 1, key.length, buffer, 1 + key.length, value.length);
            }
            assertThat(generation.getRecordCount()).isEqualTo(expected.size());
            RecordCursor puts = generation.openCursor();
            for (Map.Entry<byte[], byte[]> put : expectedPuts) {
                assertThat(puts.moveToNext()).isTrue();
                assertArrayEquals(put.getKey(), puts.copyKey());
                assertArrayEquals(put.getValue(), puts.copyValue());
            }
            assertThat(puts.moveToNext()).isFalse();
            expected.forEach((key, value) -> assertArrayEquals(value, generation.get(key)));
        }
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
