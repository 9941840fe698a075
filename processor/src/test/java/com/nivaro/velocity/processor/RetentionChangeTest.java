package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.request.PreparedAppend;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retention that is added, lengthened, shortened or removed lets no event in twice. */
class RetentionChangeTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                %s
                fields: {card: string, amount: int}
                primary_key: card
                aggregates: {card: {total: {function: count, window: lifetime}}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void deduplicatesAnEventWithoutATimeUntilAnAddedRetentionExpiresIt() {
        byte[] request = encodeEvent("e", null, 1);
        append(request, NOW);
        changeRetention("retention: 2h", NOW + HOUR);

        assertThat(append(request, NOW + HOUR).original()).isNotNull();
        assertThatThrownBy(() -> append(request, NOW + 2 * HOUR)).hasMessageContaining("time is required");
        changeRetention("", NOW + 3 * HOUR);
        assertThatThrownBy(() -> append(request, NOW + 3 * HOUR)).hasMessageContaining("has had a retention");
    }

    @ParameterizedTest
    @ValueSource(strings = {"retention: 10h", ""})
    void keepsExpiredWhatAShorterRetentionHasExpired(String setting) {
        changeRetention("retention: 2h", NOW);
        byte[] expired = encodeEvent("expired", NOW, 1);
        byte[] retained = encodeEvent("retained", NOW + 1, 1);
        append(expired, NOW);
        append(retained, NOW);
        changeRetention(setting, NOW + 2 * HOUR);
        replica.takeCheckpoint();
        replica.restartReplica(2);

        long time = NOW + 9 * HOUR;
        assertThatThrownBy(() -> append(expired, time)).hasMessageContaining("earlier retention");
        assertThat(append(retained, time).original()).isNotNull();
        assertThat(replica.getState()
                        .beginCheckpoint()
                        .recordExpiry()
                        .getStream(0)
                        .expiredTime())
                .isEqualTo(NOW);
    }

    @Test
    void keepsRefusingARequestThatWasAConflictBeforeTheRetentionWasAdded() {
        append(encodeEvent("e", NOW, 1), NOW);
        byte[] conflicting = encodeEvent("e", NOW + 5 * HOUR, 2);
        assertThatThrownBy(() -> append(conflicting, NOW + 5 * HOUR)).hasMessage(PreparedAppend.CONFLICT_MESSAGE);
        changeRetention("retention: 2h", NOW + 5 * HOUR);

        assertThatThrownBy(() -> append(conflicting, NOW + 6 * HOUR)).hasMessage(PreparedAppend.CONFLICT_MESSAGE);
    }

    @Test
    void countsEachRequestOnceThroughRandomChanges() {
        Random random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        Set<Integer> accepted = new HashSet<>();
        long time = NOW;
        for (int step = 0; step < 3_000; step++) {
            time += random.nextInt(600_000);
            if (step % 50 == 49) {
                changeRetention(random.nextInt(5) == 0 ? "" : "retention: %sh".formatted(1 + random.nextInt(9)), time);
            }
            sent.add(encodeEvent("e" + random.nextInt(200), time - random.nextLong(3 * HOUR), step));
            int index = Math.max(0, sent.size() - 1 - random.nextInt(100));
            try {
                Answers.Append answer = append(sent.get(index), time);
                assertThat(answer.original() == null).isEqualTo(accepted.add(index));
                assertThat(answer.aggregates()).containsExactly((long) accepted.size());
            } catch (VelocityException refusal) {
                assertThat(refusal.getCode()).isIn(ErrorCode.INVALID_INPUT, ErrorCode.IDENTITY_CONFLICT);
            }
        }
        assertThat(accepted).hasSizeGreaterThan(300);
    }

    private void changeRetention(String setting, long time) {
        SchemaSource source = new SchemaSource(TEMPLATE.formatted(setting), false);
        replica.applySchema(replica.getState().getSchema().parseSuccessor(source, "s.yaml"), time);
    }

    private byte[] encodeEvent(String id, @Nullable Long time, int amount) {
        return requests.encodeAppend(id, "c", time, Map.of("amount", amount));
    }

    private Answers.Append append(byte[] request, long time) {
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, request, time));
    }
}
