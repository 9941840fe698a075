package com.nivaro.velocity.processor.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeMemoryTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 4096, NativeMemory.HUGE_PAGE_BYTES, NativeMemory.HUGE_PAGE_BYTES + 1})
    void countsAlignsAndZeroesReusedBlocks(int byteCount) {
        long initialBytes = NativeMemory.getAllocatedBytes();
        NativeMemory.free(NativeMemory.allocate(byteCount).fill((byte) 7));
        MemorySegment block = NativeMemory.allocateZeroed(byteCount);

        assertThat(block.address() % 64).isZero();
        assertThat(block.toArray(JAVA_BYTE)).isEqualTo(new byte[byteCount]);
        assertThat(NativeMemory.getAllocatedBytes()).isEqualTo(initialBytes + byteCount);
        NativeMemory.free(block);
        assertThat(NativeMemory.getAllocatedBytes()).isEqualTo(initialBytes);
    }

    @Test
    void servesHugePagesFromTheReserve() {
        NativeMemory.refillReserve(2L * NativeMemory.HUGE_PAGE_BYTES);
        long reserveBytes = NativeMemory.getReserveBytes();
        assertThat(reserveBytes).isGreaterThanOrEqualTo(2L * NativeMemory.HUGE_PAGE_BYTES);

        MemorySegment page = NativeMemory.allocate(NativeMemory.HUGE_PAGE_BYTES);
        assertThat(NativeMemory.getReserveBytes()).isEqualTo(reserveBytes - NativeMemory.HUGE_PAGE_BYTES);
        NativeMemory.free(page);
        assertThat(NativeMemory.getReserveBytes()).isEqualTo(reserveBytes);
    }

    @Test
    void unmapsSurplusOfTheReserve() {
        IntStream.range(0, 300)
                .mapToObj(_ -> NativeMemory.allocate(NativeMemory.HUGE_PAGE_BYTES))
                .toList()
                .forEach(NativeMemory::free);
        NativeMemory.refillReserve(0);
        assertThat(NativeMemory.getReserveBytes()).isEqualTo(512L << 20);
    }

    @Test
    void givesConcurrentCallersDistinctBlocks() {
        var blocks = IntStream.range(0, 16)
                .parallel()
                .mapToObj(_ -> NativeMemory.allocate(NativeMemory.HUGE_PAGE_BYTES))
                .toList();
        assertThat(blocks).extracting(MemorySegment::address).doesNotHaveDuplicates();
        blocks.parallelStream().forEach(NativeMemory::free);
    }

    @Test
    void rejectsEmptyBlock() {
        assertThatIllegalStateException()
                .isThrownBy(() -> NativeMemory.allocate(0))
                .withMessageContaining("byteCount=0");
    }
}
