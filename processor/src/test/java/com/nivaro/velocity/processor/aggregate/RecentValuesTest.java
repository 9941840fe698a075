package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RecentValuesTest {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, amount: int, note: string}
                primary_key: card
                aggregates:
                  card:
                    count: {function: count, window: 1m}
                    sum: {function: sum, field: amount, window: 1s}
                    average: {function: avg, field: amount, window: 1s}
                    largest: {function: max, field: amount, window: 1s}
                    amount: {function: last, field: amount, window: 1h}
                    notes: {function: count_distinct, field: note, window: 1s, cap: 2}
                    note: {function: last, field: note, window: 1s}
            """, "s.yaml");

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Answer(long offset, long time, byte[] values) {}

    private final Random random = new Random(1);
    private final WindowInputLog inputLog = new WindowInputLog(new StateDigest());
    private final PartitionWindows windows = new PartitionWindows(SCHEMA, 1, 1, inputLog, () -> true);
    private final RecentValues recent = windows.getRecentValues();
    private final List<Answer> answers = new ArrayList<>();
    private long time = START_TIME;

    @AfterEach
    void closeWindows() {
        windows.close();
        inputLog.close();
    }

    @Test
    void returnsTheBytesOfTheFirstAnswerBeforeAndAfterARestore() {
        appendEvents(3000);
        assertAnswers(recent);

        recent.sealBlock();
        try (var restored = new RecentValues(inputLog)) {
            inputLog.freezeParts().getFirst().chunks().forEach(chunk -> restored.restoreBlock(chunk, time));
            assertAnswers(restored);
        }
    }

    @Test
    void freesTheValuesAfterFiveMinutes() {
        appendEvents(3000);
        recent.sealBlock();
        Answer last = answers.getLast();
        long endTime = last.time + RecentValues.RETENTION_MILLIS;

        assertThat(recent.sweep(endTime)).isFalse();
        assertThat(recent.tryOpenEvent(answers.getFirst().offset, endTime)).isFalse();
        assertThat(recent.tryOpenEvent(last.offset, endTime)).isTrue();
        assertThat(inputLog.freezeParts().getFirst().expiryTime()).isGreaterThan(endTime);

        assertThat(recent.sweep(endTime + 1)).isFalse();
        assertThat(recent.tryOpenEvent(last.offset, endTime + 1)).isFalse();
        assertThat(recent.getAllocatedBytes()).isZero();
    }

    private void appendEvents(int eventCount) {
        KeyWindows card = windows.getWindows(0, 0);
        for (int index = 0; index < eventCount; index++) {
            time += random.nextInt(100);
            byte[] key = Requests.encodeText("c" + random.nextInt(10));
            boolean isTimeUncertain = random.nextInt(10) == 0;
            card.loadTotals(key, 0, key.length, time);
            recent.beginEvent(2L * index + 1, time);
            recent.addLoadedValues(card, isTimeUncertain);
            recent.endEvent();
            ByteWriter values = new ByteWriter();
            card.writeTotals(values);
            card.writeHashIds(values);
            if (isTimeUncertain) {
                AggregateValues.markAllIncomplete(values, 0);
            }
            answers.add(new Answer(2L * index + 1, time, values.toByteArray()));
            addEvent(card, key);
        }
    }

    private void addEvent(KeyWindows card, byte[] key) {
        long amount = List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 2500L, time, time / 2, time + 1)
                .get(random.nextInt(8));
        WindowOperation operation = new WindowOperation();
        ByteReader input = new ByteReader(new ByteWriter()
                .writeBytes(key)
                .writeVarLong(time)
                .writeSignedVarLong(amount)
                .writeBytes(Requests.encodeText("note ".repeat(random.nextInt(20) == 0 ? 70 : 1) + random.nextInt(4)))
                .toByteArray());
        windows.decodeKey(0, input, operation);
        card.applyInput(operation, input, time, _ -> true);
    }

    private void assertAnswers(RecentValues values) {
        for (Answer answer : answers) {
            assertThat(values.tryOpenEvent(answer.offset + 1, time)).isFalse();
            assertThat(values.tryOpenEvent(answer.offset, time)).isTrue();
            assertThat(values.getAsOf()).isEqualTo(answer.time);
            assertThat(values.hasKey(1)).isFalse();
            ByteWriter written = new ByteWriter();
            values.writeValues(0, written);
            assertThat(written.toByteArray()).isEqualTo(answer.values);
        }
    }
}
