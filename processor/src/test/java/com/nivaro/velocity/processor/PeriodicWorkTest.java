package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard does for a replica between requests must not grow with the schema. Allocation stands for that work. */
class PeriodicWorkTest {
    private static final long TIME = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportOfAWidePendingVersionAllocatesLittle(boolean hasEvent) {
        Schema first = Schema.parse(formatSchema(20, 1), "first.yaml");
        Schema pending = first.parseSuccessor(new SchemaSource(formatSchema(20, 2), false), "next.yaml");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            for (int streamId = 0; hasEvent && streamId < 20; streamId++) {
                replica.executeWrite(
                        FrameType.APPEND,
                        new Requests(first, streamId).encodeAppend("e", "c", TIME, Map.of("amount", 1)),
                        TIME);
            }
            replica.applySchema(pending, TIME);
            PartitionState state = replica.getState();
            assertThat(state.getSchemaReadiness().canSwitch()).isEqualTo(!hasEvent);
            assertThat(state.getRewindCompletionTime()).isZero();

            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            state.getSchemaReadiness();
            state.getRewindCompletionTime();
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

            assertThat(allocatedBytes).isLessThan(4096);
            replica.applyEntry(TestReplica.beginEntry(TIME + TimeUnit.DAYS.toMillis(66)), null);
            assertThat(state.getSchemaReadiness().canSwitch()).isTrue();
        }
    }

    @Test
    void sweepsAndMetricsReachEveryKeyNameInTurn() {
        Schema schema = Schema.parse(formatSchema(40, 1), "first.yaml");
        try (TestReplica replica = new TestReplica(schema, 0, 1, 1)) {
            for (int streamId = 0; streamId < 40; streamId++) {
                replica.executeWrite(
                        FrameType.APPEND,
                        new Requests(schema, streamId).encodeAppend("e", "c", TIME, Map.of("amount", 1)),
                        TIME);
            }
            PartitionState state = replica.getState();
            assertThat(state.listAggregateMemory()).hasSizeLessThan(1000);
            IntStream.range(0, 3).forEach(_ -> state.listAggregateMemory());
            assertThat(state.listAggregateMemory()).hasSize(40 * 64).allMatch(memory -> memory.keyCount() == 1);

            replica.applyEntry(TestReplica.beginEntry(TIME + TimeUnit.DAYS.toMillis(100)), null);
            state.sweep();
            assertThat(state.getKeyCount()).isBetween(1L, 39L);
            while (state.sweep()) {}
            assertThat(state.getKeyCount()).isZero();
        }
    }

    private static String formatSchema(int streamCount, int resolutionHours) {
        String aggregates = IntStream.range(2, 66)
                .mapToObj(days -> "d%s: {function: stddev, field: amount, window: %1$sd, resolution: %2$sh}"
                        .formatted(days, resolutionHours))
                .collect(Collectors.joining(", "));
        return IntStream.range(0, streamCount)
                .mapToObj(
                        id -> "s%s: {fields: {card: string, amount: int}, primary_key: card, aggregates: {card: {%s}}}"
                                .formatted(id, aggregates))
                .collect(Collectors.joining(", ", "streams: {", "}"));
    }
}
