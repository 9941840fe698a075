package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordReadsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 1001})
    void returnsTheValuesInTheOrderOfTheKeysWhateverTheOrderOfTheReads(int keyCount) {
        List<byte[]> keys = createKeys(keyCount);

        assertThat(readInReverse(keys, part -> part)).containsExactly(keys);
    }

    @Test
    void failsOnceIfAnyPartFails() {
        List<byte[]> keys = createKeys(1001);

        assertThat(readInReverse(keys, part -> part.contains(keys.getLast()) ? null : part))
                .hasSize(1)
                .containsOnlyNulls();
    }

    private static List<byte[]> createKeys(int count) {
        return Stream.generate(() -> new byte[1]).limit(count).toList();
    }

    /** Returns the argument of each callback. */
    private static List<List<byte[]>> readInReverse(List<byte[]> keys, RecordReads.Reader reader) {
        List<Runnable> tasks = new ArrayList<>();
        List<List<byte[]>> results = new ArrayList<>();
        RecordReads.startReads(keys, tasks::add, reader, results::add);
        tasks.reversed().forEach(Runnable::run);
        return results;
    }
}
