package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of equal times in a {@code first} and a {@code last} that are backfilled while events arrive. */
class BackfillOrderTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final int KEY_COUNT = 400;
    private static final String TEXT = """
            streams:
              charges:
                fields: {card: string, amount: int, shop: string}
                primary_key: card
                aggregates:
                  card:
                    count: {function: count, window: 1s}
            """;
    private static final String ADDED_AGGREGATES = """
                    first_amount: {function: first, field: amount, window: WINDOW}
                    last_amount: {function: last, field: amount, window: WINDOW}
                    first_shop: {function: first, field: shop, window: WINDOW}
                    last_shop: {function: last, field: shop, window: WINDOW}
            """;
    private static final Schema SCHEMA = Schema.parse(TEXT, "test");

    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private final List<Charge> charges = new ArrayList<>();
    private final Random random = new Random(1);
    private long logTime = NOW;

    private record Charge(int card, long time, long amount) {
        /** Some texts fit into an entry, and the others need a block. */
        String getShop() {
            return (amount % 2 == 0 ? "s" : "a longer name ") + amount;
        }
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lifetime", "1h", "1h, resolution: 1m"})
    void keepsLogOrderThroughSnapshotsAndRestarts(String window) {
        activateRules();
        appendEvents(1500);
        addAggregates(window);
        replica.takeCheckpoint();
        for (BackfillBatch batch = replica.getState().findBackfillBatch();
                batch != null;
                batch = replica.getState().findBackfillBatch()) {
            replica.scanRecords(batch);
            replica.applyWrite(batch, ++logTime);
            appendEvents(100);
            restartFromSnapshots();
        }

        for (int card : charges.stream().map(Charge::card).distinct().toList()) {
            List<Charge> sorted = charges.stream()
                    .filter(charge -> charge.card() == card)
                    .sorted(Comparator.comparingLong(Charge::time))
                    .toList();
            Charge first = sorted.getFirst();
            Charge last = sorted.getLast();
            assertThat(readAggregates(card))
                    .as("card %s", card)
                    .containsExactly(first.amount(), last.amount(), first.getShop(), last.getShop());
        }
    }

    @Test
    void keepsTheResultOfRelease020InAColumnThatWasAddedBeforeTheActivation() {
        appendEvent(0, NOW);
        addAggregates("lifetime");
        appendEvent(0, NOW);
        replica.completeBackfill(logTime);
        activateRules();
        replica.takeCheckpoint();
        replica.restartReplica(2);

        assertThat(readAggregates(0)).startsWith(1L, 0L);
    }

    /** A snapshot pass advances with new inputs, which another key provides. */
    private void restartFromSnapshots() {
        long previousBytes;
        do {
            logTime++;
            previousBytes = replica.getWindowChunkBytes();
            for (int index = 0; index < 200; index++) {
                appendEvent(KEY_COUNT, NOW);
            }
            while (replica.getState().sweep()) {}
            replica.takeCheckpoint();
        } while (replica.getWindowChunkBytes() >= previousBytes);
        replica.restartReplica(random.nextLong());
    }

    private void activateRules() {
        ByteWriter entry = TestReplica.beginEntry(logTime);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
    }

    private void addAggregates(String window) {
        SchemaSource source = new SchemaSource(TEXT + ADDED_AGGREGATES.replace("WINDOW", window), true);
        replica.applySchema(SCHEMA.parseSuccessor(source, "test"), logTime);
    }

    private void appendEvents(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            appendEvent(random.nextInt(KEY_COUNT), NOW - random.nextInt(3));
        }
    }

    private void appendEvent(int card, long time) {
        Charge charge = new Charge(card, time, charges.size());
        charges.add(charge);
        sendAppend(charge);
    }

    private List<Object> sendAppend(Charge charge) {
        Map<String, Object> fields = Map.of("amount", charge.amount(), "shop", charge.getShop());
        byte[] body =
                new Requests(SCHEMA, 0).encodeAppend("e" + charge.amount(), "c" + charge.card(), charge.time(), fields);
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, logTime))
                .aggregates();
    }

    /** Returns the added aggregates, from the answer to a duplicate append. */
    private List<Object> readAggregates(int card) {
        Charge stored = charges.stream()
                .filter(charge -> charge.card() == card)
                .findFirst()
                .orElseThrow();
        return sendAppend(stored).subList(1, 5);
    }
}
