package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues.Incomplete;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeStepTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;
    private static final String TEMPLATE = """
            streams:
              charges:
                %s
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    spend_2d: {function: sum, field: amount, window: 2d}
                    largest_5m: {function: max, field: amount, window: 5m}
                    spend_1h: {function: sum, field: amount, window: 1h, resolution: 1m}
                    total: {function: sum, field: amount, window: lifetime}
                decisions:
                  limit:
                    target: append
                    require: [{condition: aggregates.count_5m < 100, reason: too_many}]
                  touch:
                    target: key
                    require: [{condition: "true", reason: never}]
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "s.yaml");
    private static final Schema RETAINED_SCHEMA = Schema.parse(TEMPLATE.formatted("retention: 90d"), "s.yaml");

    private record Event(String card, long time, long amount) {}

    private final Requests requests = new Requests(SCHEMA, 0);
    private int eventCount;

    /** One replica sweeps, checkpoints and restarts at random, and so frees other events than the one that never does. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void answersExactlyOrIncompletelyAndEquallyOnAllReplicas(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Event> events = new ArrayList<>();
        try (TestReplica plain = new TestReplica(SCHEMA, 0, 1, 1);
                TestReplica restarting = new TestReplica(SCHEMA, 0, 1, 2)) {
            long trueTime = NOW;
            long error = 0;
            int completeCount = 0;
            for (int step = 0; step < 3_000; step++) {
                trueTime += random.nextLong(random.nextInt(100) == 0 ? DAY : 30_000);
                if (error == 0 && random.nextInt(200) == 0) {
                    error = random.nextLong(1L << random.nextInt(16, 30));
                } else if (error > 0 && random.nextInt(10) == 0) {
                    error = 0;
                    stepTime(plain, trueTime);
                    stepTime(restarting, trueTime);
                }
                long logTime = trueTime + error;
                long time = (random.nextBoolean() ? logTime : trueTime) - random.nextLong(6 * MINUTE);
                Event event = new Event("c" + random.nextInt(3), time, 1 + random.nextInt(1_000));
                events.add(event);
                byte[] body = requests.encodeAppend("e" + step, event.card(), time, Map.of("amount", event.amount()));
                List<Object> values = append(plain, body, logTime);
                assertThat(append(restarting, body, logTime)).isEqualTo(values);
                Object[] expected = computeValues(events, event.card(), logTime);
                for (int index = 0; index < expected.length; index++) {
                    if (!(values.get(index) instanceof Incomplete)) {
                        assertThat(values.get(index)).as("step %s", step).isEqualTo(expected[index]);
                        completeCount++;
                    }
                }
                while (restarting.getState().sweep()) {}
                if (random.nextInt(5) == 0) {
                    restarting.advanceCheckpoint();
                } else if (random.nextInt(40) == 0) {
                    restarting.restartReplica(random.nextLong());
                }
            }
            assertThat(completeCount).isBetween(9_000, 14_999);
        }
    }

    @Test
    void refusesAGuardUntilItsWindowHasPassedTheEventsBeforeTheJump() {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            append(replica, encodeEvent(NOW), NOW);
            append(replica, encodeEvent(NOW + 365 * DAY), NOW + 365 * DAY);
            stepTime(replica, NOW + 1_000);

            byte[] guarded = requests.encodeGuardedAppend("g", "c", null, Map.of("amount", 1), "limit", Map.of());
            assertThatThrownBy(() -> replica.executeWrite(FrameType.APPEND, guarded, NOW + 5 * MINUTE - 1))
                    .isInstanceOfSatisfying(
                            VelocityException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.AGGREGATE_INCOMPLETE));
            assertThat(replica.getState().getRewindCompletionTime()).isEqualTo(NOW + 2 * DAY);
            replica.executeWrite(FrameType.APPEND, guarded, NOW + 5 * MINUTE);
        }
    }

    @Test
    void keepsAnAggregateIncompleteWhoseBackfillSkippedEventsWhileLogTimeWasAhead() {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            append(replica, encodeEvent(NOW), NOW);
            String text = TEMPLATE.formatted("")
                    .replace("        total:", "        count_3h: {function: count, window: 3h}\n        total:");
            replica.applySchema(SCHEMA.parseSuccessor(new SchemaSource(text, true), "s.yaml"), NOW);
            replica.takeCheckpoint();
            stepTime(replica, NOW + DAY);
            BackfillBatch batch = Objects.requireNonNull(replica.getState().findBackfillBatch());
            replica.scanRecords(batch);
            stepTime(replica, NOW + MINUTE);
            replica.takeCheckpoint();
            replica.restartReplica(2);
            replica.applyWrite(batch, NOW + MINUTE);

            assertThat(append(replica, encodeEvent(NOW + MINUTE), NOW + MINUTE)).endsWith(new Incomplete(1L));
            assertThat(append(replica, encodeEvent(NOW + 3 * HOUR), NOW + 3 * HOUR))
                    .endsWith(2L);
        }
    }

    @Test
    void endsAPageOfOutcomesWhereLogTimeWasSetBack() {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            replica.executeWrite(
                    FrameType.DECIDE, requests.encodeDecision("touch", "k1", "c", null, Map.of()), NOW + DAY);
            stepTime(replica, NOW);
            replica.executeWrite(FrameType.DECIDE, requests.encodeDecision("touch", "k2", "c", null, Map.of()), NOW);

            for (int skipCount = 0; skipCount < 2; skipCount++) {
                ByteReader page =
                        replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(skipCount, 10), NOW);
                assertThat(page.readCount()).isEqualTo(1);
            }
        }
    }

    @Test
    void expiresNothingForADayAfterAJump() {
        try (TestReplica replica = new TestReplica(RETAINED_SCHEMA, 0, 1, 1)) {
            byte[] event = encodeEvent(NOW);
            append(replica, event, NOW);
            long jumpedTime = NOW + 365 * DAY;
            assertThat(isStored(replica, "e1", jumpedTime)).isTrue();
            stepTime(replica, jumpedTime);
            replica.takeCheckpoint();
            replica.restartReplica(2);

            long lastPausedTime = jumpedTime + DAY - 1;
            assertThat(Answers.readAppend(replica.executeWrite(FrameType.APPEND, event, lastPausedTime))
                            .original())
                    .isNotNull();
            append(replica, encodeEvent(NOW + 1), lastPausedTime);
            assertThat(isStored(replica, "e1", lastPausedTime)).isTrue();
            assertThat(countExpiredRecords(replica)).isZero();

            assertThat(isStored(replica, "e1", lastPausedTime + 1)).isFalse();
            assertThatThrownBy(() -> append(replica, event, lastPausedTime + 1)).hasMessageContaining("retention");
        }
    }

    @Test
    void keepsRefusingWhatMayHaveBeenDeletedAfterLogTimeIsSetBack() {
        try (TestReplica replica = new TestReplica(RETAINED_SCHEMA, 0, 1, 1)) {
            byte[] event = encodeEvent(NOW - 90 * DAY + MINUTE);
            append(replica, event, NOW);
            append(replica, encodeEvent(NOW), NOW + 30 * MINUTE);
            stepTime(replica, NOW);

            assertThat(countExpiredRecords(replica)).isEqualTo(1);
            assertThat(isStored(replica, "e1", NOW)).isFalse();
            assertThatThrownBy(() -> append(replica, event, NOW)).hasMessageContaining("retention");
        }
    }

    @Test
    void expiresEventsAtOnceWhenTheRetentionIsShortened() {
        try (TestReplica replica = new TestReplica(RETAINED_SCHEMA, 0, 1, 1)) {
            append(replica, encodeEvent(NOW - 80 * DAY), NOW);
            replica.takeCheckpoint();
            SchemaSource shortened = new SchemaSource(TEMPLATE.formatted("retention: 30d"), false);
            replica.applySchema(RETAINED_SCHEMA.parseSuccessor(shortened, "s.yaml"), NOW);
            replica.restartReplica(2);

            assertThat(replica.getState().beginCheckpoint().recordExpiry().getStream(0))
                    .isEqualTo(new RecordExpiry.Stream(30 * DAY, NOW - 30 * DAY));
        }
    }

    private byte[] encodeEvent(long time) {
        return requests.encodeAppend("e" + ++eventCount, "c", time, Map.of("amount", 1));
    }

    private boolean isStored(TestReplica replica, String id, long asOf) {
        return replica.executeRead(FrameType.READ_EVENT, requests.encodeEventRead(id, "c"), asOf)
                .readBoolean();
    }

    private static int countExpiredRecords(TestReplica replica) {
        CheckpointCut cut = replica.getState().beginCheckpoint();
        int count = 0;
        for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
            count += EventRecord.decode(cursor.copyValue()).conflictTime()
                            <= cut.recordExpiry().getStream(0).expiredTime()
                    ? 1
                    : 0;
        }
        return count;
    }

    private static List<Object> append(TestReplica replica, byte[] body, long logTime) {
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, logTime))
                .aggregates();
    }

    private static void stepTime(TestReplica replica, long time) {
        ByteWriter entry = TestReplica.beginEntry(replica.getState().getLogTime());
        replica.getState().writeTimeStepCommand(time, entry);
        replica.applyEntry(entry, null);
    }

    private static Object[] computeValues(List<Event> events, String card, long asOf) {
        long hourCutoff = Math.floorDiv(asOf - HOUR + 1, MINUTE) * MINUTE - 1;
        return new Object[] {
            streamAmounts(events, card, asOf - 5 * MINUTE).count(),
            streamAmounts(events, card, asOf - 2 * DAY).sum(),
            streamAmounts(events, card, asOf - 5 * MINUTE)
                    .boxed()
                    .max(Long::compare)
                    .orElse(null),
            streamAmounts(events, card, hourCutoff).sum(),
            streamAmounts(events, card, -1).sum()
        };
    }

    private static LongStream streamAmounts(List<Event> events, String card, long cutoff) {
        return events.stream()
                .filter(event -> event.card().equals(card) && event.time() > cutoff)
                .mapToLong(Event::amount);
    }
}
