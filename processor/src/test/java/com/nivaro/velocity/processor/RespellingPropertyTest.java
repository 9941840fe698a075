package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Applies random spellings of one schema to a replica between events and restarts. It must give the same answers and
 * store the same window inputs as a replica whose schema never changes.
 */
class RespellingPropertyTest {
    private static final long START_TIME = Instant.parse("2026-10-31T20:00:00Z").toEpochMilli();

    /** Each inner list has the spellings of one meaning. */
    private static final List<List<String>> FILTERS = List.of(
            List.of("!event.declined", "! event.declined", "!(event.declined)", "(!event.declined) "),
            List.of(
                    "event.country == 'DE'",
                    "event.country==\\\"DE\\\"",
                    "(event.country) == r'DE'",
                    "event.country == '\\\\x44E'"),
            List.of(
                    "event.amount > 16 && event.amount < 90",
                    "(event.amount > 0x10) && (event.amount < 90)",
                    "event.amount>16&&event.amount<90 // in range"));

    private static final List<List<String>> WINDOWS = List.of(
            List.of("window: 1h", "window: 60m", "window: '3600s'", "window: 3600000ms"),
            List.of("window: 2d, resolution: 1h", "resolution: 60m, window: 48h"),
            List.of("window: lifetime", "window: \"lifetime\""),
            List.of("window: day, time_zone: UTC", "window: day, time_zone: Etc/UTC"),
            List.of("window: month, time_zone: Asia/Kolkata", "window: month, time_zone: Asia/Calcutta"));

    private static final List<String> FUNCTIONS = List.of(
            "count",
            "sum, field: amount",
            "avg, field: amount",
            "count_distinct, field: country",
            "last, field: country");

    private record Aggregate(String function, List<String> filters, List<String> windows) {}

    @Property(tries = 12, seed = "20270109", shrinking = ShrinkingMode.OFF)
    void changesNoState(@ForAll long seed) {
        Random random = new Random(seed);
        RandomAggregates choices = new RandomAggregates(random);
        List<Aggregate> aggregates = Stream.generate(
                        () -> new Aggregate(choices.pick(FUNCTIONS), choices.pick(FILTERS), choices.pick(WINDOWS)))
                .limit(8)
                .toList();
        Schema first = Schema.parse(spellSchema(aggregates, random), "first.yaml");
        Schema schema = first;
        try (TestReplica respelled = new TestReplica(first, 0, 1, seed);
                TestReplica control = new TestReplica(first, 0, 1, seed)) {
            for (int step = 0; step < 60; step++) {
                long time = START_TIME + step * 600_000L;
                if (step % 12 == 5) {
                    schema =
                            schema.parseSuccessor(new SchemaSource(spellSchema(aggregates, random), true), "next.yaml");
                    respelled.applySchema(schema, time);
                    assertThat(schema.isPending()).isFalse();
                    assertThat(schema.getHistory()).isEqualTo(first.getHistory());
                    assertThat(respelled.getState().findBackfillBatch()).isNull();
                    Stream.of(respelled, control).forEach(TestReplica::takeCheckpoint);
                    Stream.of(respelled, control).forEach(replica -> replica.restartReplica(seed));
                }
                byte[] body = new Requests(first, 0)
                        .encodeAppend(
                                "e" + step,
                                "c" + random.nextInt(2),
                                time,
                                Map.of("amount", random.nextInt(100), "country", choices.pick(List.of("DE", "FR"))));
                assertThat(appendEvent(respelled, body, time)).isEqualTo(appendEvent(control, body, time));
            }
            assertThat(respelled.getState().beginCheckpoint().windowChunks())
                    .containsExactlyElementsOf(
                            control.getState().beginCheckpoint().windowChunks());
        }
    }

    private static List<Object> appendEvent(TestReplica replica, byte[] body, long time) {
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, time))
                .aggregates();
    }

    private static String spellSchema(List<Aggregate> aggregates, Random random) {
        RandomAggregates choices = new RandomAggregates(random);
        List<String> declarations = new ArrayList<>();
        for (Aggregate aggregate : aggregates) {
            declarations.add("a%s: {function: %s, %s, where: \"%s\"}"
                    .formatted(
                            declarations.size(),
                            aggregate.function(),
                            choices.pick(aggregate.windows()),
                            choices.pick(aggregate.filters())));
        }
        Collections.shuffle(declarations, random);
        return """
                streams:
                  charges:
                    fields: {card: string, amount: int, country: string, declined: {type: bool, default: false}}
                    primary_key: card
                    aggregates: {card: {%s}}
                """.formatted(String.join(", ", declarations));
    }
}
