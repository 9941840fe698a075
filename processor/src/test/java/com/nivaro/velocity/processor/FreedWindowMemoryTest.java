package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropping or shortening aggregates must lower the native memory without raising it first, and without new events. */
class FreedWindowMemoryTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;
    private static final int ACCOUNT_COUNT = 150_000;
    private static final String SCHEMA = """
            streams:
              charges:
                fields: {account: string, card: string, amount: int}
                primary_key: account
                local_keys: {card: [account, card]}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 90d, resolution: 1d}
                    largest: {function: max, field: amount, window: 90d, resolution: 1d}
                    last_account: {function: last, field: account, window: 90d}
                    last_amount: {function: last, field: amount, window: 90d}
                decisions:
                  authorize: {target: key, key: card, require: [{condition: "aggregates.card.spend < 10", reason: limit}]}
            """;
    private static final Schema FIRST = Schema.parse(SCHEMA, "first.yaml");

    private final TestReplica replica = new TestReplica(FIRST, 0, 1, 1);

    @BeforeEach
    void appendEvents() {
        replica.activateThirdLevel(TIME);
        PartitionState state = replica.getState();
        Requests requests = new Requests(FIRST, 0);
        for (int first = 0; first < ACCOUNT_COUNT; first += 500) {
            ByteWriter entry = TestReplica.beginEntry(TIME);
            for (int index = first; index < first + 500; index++) {
                byte[] body = requests.encodeAppend(
                        "e", formatAccount(index), TIME - index % 80 * DAY, Map.of("card", "c", "amount", index));
                replica.writeCommand(state.prepareWrite(FrameType.APPEND, new ByteReader(body)), TIME, entry);
            }
            replica.applyEntry(entry, null);
        }
        replica.getState().requestWindowSnapshot();
        while (state.sweep()) {}
        replica.takeCheckpoint();
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void droppingAggregatesLowersTheMemory(boolean restarts) {
        replica.applySchema(parseSuccessor(SCHEMA.replaceAll(".*function: last.*\n", "")), TIME);
        if (restarts) {
            replica.restartReplica(2);
        }

        assertThat(sweepAndMeasureFraction()).isLessThan(0.85);
        for (int index = 0; index < ACCOUNT_COUNT; index += 97) {
            assertThat(readValues(index)).startsWith((long) index, (long) index);
        }
    }

    @Test
    void shorteningWindowsLowersTheMemoryAndServesAtOnce() {
        Schema next = parseSuccessor(SCHEMA.replace("90d", "7d"));
        assertThat(next.isPending()).isFalse();
        assertThat(new SchemaChanges(FIRST, next, List.of(readProgress())).getMemoryBytes())
                .isZero();
        replica.applySchema(next, TIME);

        assertThat(sweepAndMeasureFraction()).isLessThan(0.4);
        replica.restartReplica(2);
        for (int index = 0; index < ACCOUNT_COUNT; index += 97) {
            Long amount = index % 80 <= 7 ? (Long) (long) index : null;
            assertThat(readValues(index)).startsWith(amount == null ? 0L : amount, amount);
        }
    }

    /** Returns the fraction of the memory that remains, and checks that it never rises by more than two huge pages. */
    private double sweepAndMeasureFraction() {
        long startBytes = measureWindowBytes();
        while (replica.getState().sweep()) {
            assertThat(measureWindowBytes()).isLessThanOrEqualTo(startBytes + 2L * NativeMemory.HUGE_PAGE_BYTES);
        }
        return (double) measureWindowBytes() / (double) startBytes;
    }

    private long measureWindowBytes() {
        return replica.getState()
                .getSecondaryKeyValues()
                .windows()
                .getWindows(0, 1)
                .getColumns()
                .getStore()
                .getAllocatedBytes();
    }

    private SchemaProgress readProgress() {
        return SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], TIME));
    }

    private List<Object> readValues(int index) {
        ByteWriter query = new ByteWriter().writeVarLong(0).writeVarLong(1).writeByte(0);
        Requests.writeText(Requests.writeText(query, formatAccount(index)), "c");
        return Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query.toByteArray(), TIME));
    }

    private static Schema parseSuccessor(String text) {
        return FIRST.parseSuccessor(
                new SchemaSource(text, false),
                "next.yaml",
                SuccessorRules.DEFAULTS.withShortenings(WindowShortenings::new));
    }

    private static String formatAccount(int index) {
        return "the account number " + index;
    }
}
