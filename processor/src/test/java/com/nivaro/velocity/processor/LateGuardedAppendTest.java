package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.Lateness;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A guarded event is checked against the sliding windows at its own time. */
class LateGuardedAppendTest {
    private static final long START_TIME = 1_700_000_000_000L;
    private static final String REFUSED = "refused";
    private static final String TEMPLATE = """
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    value: {%s}
                decisions:
                  limit:
                    target: append
                    require: [{condition: "%s", reason: exceeded}]
                  compare:
                    target: append
                    parameters: {expected: int}
                    require: [{condition: "%s", reason: differs}]
            """;

    private record Charge(String card, String merchant, long time, long amount) {}

    private Schema schema = createSchema("function: sum, field: amount, window: 20s");
    private TestReplica replica = new TestReplica(schema, 0, 1, 1);
    private int eventCount;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void countsTheChargesThatHaveLeftTheWindowSinceTheTimeOfALateOne() {
        activateRules(START_TIME);
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEmpty();
        assertThat(authorizeCharge(START_TIME + 19_999, START_TIME + 21_500)).isEqualTo("exceeded");
        assertThat(authorizeCharge(START_TIME + 20_000, START_TIME + 21_500)).isEmpty();
    }

    @Test
    void keepsTheResultsOfRelease020UntilTheRulesAreActivated() {
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEmpty();
        assertThat(authorizeCharge(START_TIME + 19_000, START_TIME + 20_500)).isEmpty();
        replica.takeCheckpoint();
        long offset = replica.getState().getOffset();

        activateRules(START_TIME + 40_000);
        assertThat(replica.getState().getOffset()).isEqualTo(offset);
        replica.restartReplica(2);

        assertThat(authorizeCharge(START_TIME + 38_000, START_TIME + 40_000)).isEqualTo("exceeded");
    }

    @Test
    void checksLateEventsAgainstALimitThatASchemaChangeHasAdded() {
        String aggregate = "function: sum, field: amount, window: 20s";
        useSchema(Schema.parse(TEMPLATE.formatted(aggregate, "true", "true"), "test"));
        activateRules(START_TIME);
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEmpty();
        schema = schema.parseSuccessor(new SchemaSource(createSchemaText(aggregate), false), "test");
        replica.applySchema(schema, START_TIME + 1000);

        assertThat(authorizeCharge(START_TIME + 19_000, START_TIME + 25_000)).isEqualTo("exceeded");
    }

    @Test
    void checksLateEventsAfterTheWindowIsRedefinedWithABackfill() {
        redefineWindow(true, START_TIME + 22_000);
        replica.completeBackfill(START_TIME + 22_000);
        completeSwitch(START_TIME + 22_000);

        assertThat(authorizeCharge(START_TIME + 18_000, START_TIME + 23_000)).isEqualTo("exceeded");
    }

    @Test
    void refusesAnEventAtWhoseTimeARedefinedWindowLackedEvents() {
        redefineWindow(false, START_TIME + 1000);
        replica.applyEntry(TestReplica.beginEntry(START_TIME + 25_999), null);
        assertThat(replica.getState().getSchemaReadiness().canSwitch()).isFalse();
        completeSwitch(START_TIME + 26_000);

        assertThat(authorizeCharge(START_TIME + 18_000, START_TIME + 26_000)).isEqualTo(REFUSED);
        assertThat(authorizeCharge(START_TIME + 21_000, START_TIME + 26_000)).isEmpty();
    }

    @Test
    void refusesAnEventWhoseWindowMayHaveLostEvents() {
        useSchema(createSchema("function: sum, field: amount, window: 10m"));
        activateRules(START_TIME);
        assertThat(authorizeCharge(START_TIME - 300_000, START_TIME))
                .as("nothing has expired")
                .isEmpty();

        assertThat(authorizeCharge(START_TIME + 339_999, START_TIME + 400_000)).isEqualTo(REFUSED);
        assertThat(authorizeCharge(START_TIME + 340_000, START_TIME + 400_000)).isEmpty();
    }

    @Test
    void comparesZerosByValueOnceTheRulesAreActivated() {
        useSchema(Schema.parse(
                TEMPLATE.formatted("function: count, window: 1s", "double(event.amount) * -0.0 >= 0", "true"), "test"));
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEqualTo("exceeded");
        activateRules(START_TIME);
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEmpty();
    }

    /** The decision approves only if it reads the model's value, in any order of arrival and through restarts. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sum            | 20000     | 1    | false
            sum            | 20000     | 1    | true
            sum            | 600000    | 1    | false
            sum            | 172800000 | 1    | false
            sum            | 20000     | 3000 | true
            count          | 20000     | 1    | false
            count          | 7200000   | 1    | true
            count_distinct | 20000     | 1    | false
            count_distinct | 600000    | 1000 | true
            max            | 20000     | 1    | false
            """)
    void readsEveryEventAfterTheStartOfTheWindowThatEndsAtTheEvent(
            String function, long windowMillis, long resolutionMillis, boolean isFiltered) {
        useSchema(createSchema("function: %s, window: %sms%s%s%s"
                .formatted(
                        function,
                        windowMillis,
                        resolutionMillis == 1 ? "" : ", resolution: " + resolutionMillis + "ms",
                        function.equals("count")
                                ? ""
                                : function.equals("count_distinct") ? ", field: merchant" : ", field: amount",
                        isFiltered ? ", where: 'event.amount % 3 != 0'" : "")));
        activateRules(START_TIME - windowMillis);
        long latenessMillis = Lateness.computeMaxMillis(windowMillis);
        SplittableRandom random = new SplittableRandom(1);
        List<Charge> charges = new ArrayList<>();
        long logTime = START_TIME;
        for (int step = 0; step < 1500; step++) {
            logTime += random.nextLong(random.nextInt(100) == 0 ? 2 * windowMillis : windowMillis / 30);
            String card = "card-" + "z".repeat(15 * random.nextInt(3));
            long amount = random.nextLong(1L << (random.nextInt(20) == 0 ? 59 : 10));
            String merchant = "m" + random.nextInt(50);
            if (random.nextInt(5) == 0) {
                Charge charge = new Charge(card, merchant, logTime - random.nextLong(3 * windowMillis), amount);
                byte[] body =
                        new Requests(schema, 0).encodeAppend("e" + eventCount++, card, charge.time, getFields(charge));
                replica.executeWrite(FrameType.APPEND, body, logTime);
                charges.add(charge);
            } else {
                Charge charge = new Charge(card, merchant, logTime - random.nextLong(-10_000, latenessMillis), amount);
                long startTime = Math.min(charge.time, logTime) - windowMillis + 1;
                List<Charge> covered = charges.stream()
                        .filter(other -> other.card.equals(card) && !(isFiltered && other.amount % 3 == 0))
                        .filter(other -> other.time >= startTime - startTime % resolutionMillis)
                        .toList();
                assertThat(decideCharge(
                                charge, "compare", Map.of("expected", computeValue(function, covered)), logTime))
                        .as("step=%s", step)
                        .isEmpty();
                charges.add(charge);
            }
            switch (random.nextInt(12)) {
                case 0 -> replica.restartReplica(step);
                case 1, 2, 3 -> replica.advanceCheckpoint();
                case 4, 5, 6 -> replica.getState().prepareReads(logTime + random.nextLong(windowMillis));
                default -> replica.getState().sweep();
            }
        }
    }

    private static long computeValue(String function, List<Charge> charges) {
        return switch (function) {
            case "count" -> charges.size();
            case "count_distinct" ->
                charges.stream().map(Charge::merchant).distinct().count();
            case "max" -> charges.stream().mapToLong(Charge::amount).max().orElse(0);
            default -> charges.stream().mapToLong(Charge::amount).reduce(0, Math::addExact);
        };
    }

    private static String createSchemaText(String aggregate) {
        return TEMPLATE.formatted(
                aggregate,
                "aggregates.value + event.amount <= 1000",
                "(has(aggregates.value) ? aggregates.value : 0) == params.expected");
    }

    private static Schema createSchema(String aggregate) {
        return Schema.parse(createSchemaText(aggregate), "test");
    }

    private static Map<String, Object> getFields(Charge charge) {
        return Map.of("merchant", charge.merchant, "amount", charge.amount);
    }

    private void useSchema(Schema first) {
        replica.close();
        schema = first;
        replica = new TestReplica(first, 0, 1, 1);
    }

    /** Approves a charge, and then starts to lengthen the window from 20 s to 21 s. */
    private void redefineWindow(boolean backfills, long logTime) {
        activateRules(START_TIME);
        assertThat(authorizeCharge(START_TIME, START_TIME)).isEmpty();
        String text = createSchemaText("function: sum, field: amount, window: 21s");
        schema = schema.parseSuccessor(new SchemaSource(text, backfills), "test");
        replica.applySchema(schema, logTime);
    }

    private void completeSwitch(long logTime) {
        replica.applyEntry(TestReplica.beginEntry(logTime), null);
        assertThat(replica.getState().getSchemaReadiness().canSwitch()).isTrue();
        schema = schema.completeSwitch();
        replica.applySchema(schema, logTime);
    }

    private void activateRules(long logTime) {
        ByteWriter entry = TestReplica.beginEntry(logTime);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
    }

    private String authorizeCharge(long eventTime, long logTime) {
        return decideCharge(new Charge("card", "merchant", eventTime, 1000), "limit", Map.of(), logTime);
    }

    /** Returns the reason of the outcome, or {@link #REFUSED}. */
    private String decideCharge(Charge charge, String decisionName, Map<String, Long> parameters, long logTime) {
        byte[] body = new Requests(schema, 0)
                .encodeGuardedAppend(
                        "e" + eventCount++, charge.card, charge.time, getFields(charge), decisionName, parameters);
        try {
            return Answers.readGuardedAppend(
                            replica.executeWrite(FrameType.APPEND, body, logTime),
                            schema.getStreams().getFirst())
                    .decision()
                    .outcome()
                    .reason();
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
            return REFUSED;
        }
    }
}
