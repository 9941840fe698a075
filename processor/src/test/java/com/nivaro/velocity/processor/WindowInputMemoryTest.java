package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The window inputs that wait for a checkpoint are off the heap, where {@code memory_budget} counts them. */
class WindowInputMemoryTest {
    private static final int INPUT_BYTES = 10_000;
    private static final int INPUT_COUNT = 4_000;
    private static final long TOTAL_BYTES = (long) INPUT_BYTES * INPUT_COUNT;
    private static final Schema SCHEMA =
            Schema.parse("streams: {charges: {fields: {card: string}, primary_key: card}}", "s.yaml");

    @Test
    void collectsInputsInNativeMemoryAndFreesThemOnClose() {
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startNativeBytes = NativeMemory.getAllocatedBytes();
        try (PartitionComponents components = PartitionComponents.createEmpty(SCHEMA, 0, 1, 1)) {
            byte[] input = new byte[INPUT_BYTES];
            long startHeapBytes = threads.getCurrentThreadAllocatedBytes();
            for (int index = 0; index < INPUT_COUNT; index++) {
                if (index == INPUT_COUNT / 2) {
                    components.inputLog().freezeParts();
                }
                components.inputLog().beginInputs(1, 0).writeBytes(input);
            }
            components.inputLog().flushInputs(0);

            assertThat(threads.getCurrentThreadAllocatedBytes() - startHeapBytes)
                    .isLessThan(TOTAL_BYTES / 10);
            assertThat(NativeMemory.getAllocatedBytes() - startNativeBytes).isGreaterThan(TOTAL_BYTES * 9 / 10);
        }
        assertThat(NativeMemory.getAllocatedBytes()).isEqualTo(startNativeBytes);
    }

    @Test
    void returnsEveryInputUntilTheCheckpointCompletes() {
        var random = new Random(1);
        try (PartitionComponents components = PartitionComponents.createEmpty(SCHEMA, 0, 1, 1)) {
            ByteWriter expected = new ByteWriter();
            for (int index = 0; index < 100; index++) {
                byte[] input = new byte[1 + random.nextInt(index % 10 == 0 ? 300_000 : 30_000)];
                random.nextBytes(input);
                expected.writeBytes(input);
                components.inputLog().beginInputs(1, 0).writeBytes(input);
            }
            components.inputLog().flushInputs(0);
            List<byte[]> chunks = components.inputLog().freezeParts().getFirst().chunks();

            ByteWriter actual = new ByteWriter();
            chunks.stream()
                    .map(WindowInputLog::openChunk)
                    .forEach(inputs -> actual.writeBytes(inputs.readBytes(inputs.getRemaining())));
            assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
            components.inputLog().releaseFrozenChunks();
            assertThatIllegalStateException().isThrownBy(chunks::getFirst);
        }
    }
}
