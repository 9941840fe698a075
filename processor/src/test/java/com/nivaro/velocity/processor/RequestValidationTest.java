package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.ErrorCode.INVALID_INPUT;
import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.BIND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static com.nivaro.velocity.protocol.frame.FrameType.READ_AGGREGATES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestValidationTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Requests.loadExampleSchema();
    private static final Map<String, Object> FIELDS = Map.of("merchant", "m1", "amount", 5);
    private static final List<FrameType> WRITE_TYPES = List.of(APPEND, BIND, DECIDE);

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void namesTheFieldAndTheLimit() {
        assertInvalidField("amount", -1, "field amount must be at least 0");
        assertInvalidField("amount", 1_000_000_000_000L, "field amount must be at most 999999999999");
        assertInvalidField("amount", "5", "field amount must have type int");
        assertInvalidField("amount", null, "field amount is required");
        assertInvalidField("merchant", null, "field merchant is required");
        assertInvalidField("merchant", 5, "field merchant must have type string");
        assertInvalidField("merchant", "", "merchant must have 1 to 256 bytes, but has 0");
        assertInvalidField("merchant", "é".repeat(129), "merchant must have 1 to 256 bytes, but has 258");
        assertInvalidField("refunded", 1, "field refunded is mutable: only a decision sets it");
        assertInvalidField("card", "c1", "field card is the primary key and must not be repeated among the fields");
    }

    @Test
    void refusesInvalidIdentitiesAndTimes() {
        assertRefused(APPEND, requests.encodeAppend("", "c1", null, FIELDS), INVALID_INPUT, "id must have 1 to 256");
        assertRefused(
                APPEND,
                requests.encodeAppend("e", "4".repeat(257), null, FIELDS),
                INVALID_INPUT,
                "card must have 1 to 256");
        assertRefused(APPEND, requests.encodeAppend("e", "c1", -1L, FIELDS), INVALID_INPUT, "time must be at least 0");
        assertRefused(BIND, encodeRefund("", "c1"), INVALID_INPUT, "idempotency key must have 1 to 256");
    }

    @Test
    void refusesUnknownIdsAndFlags() {
        byte[] append = requests.encodeAppend("e", "c1", null, FIELDS);
        assertRefused(APPEND, replaceByte(append, 0, 99), ErrorCode.UNKNOWN_STREAM, "id=99");
        assertRefused(APPEND, replaceByte(append, 1, 64), INVALID_INPUT, "flags=64");
        assertRefused(APPEND, replaceByte(append, append.length - 2, 98), INVALID_INPUT, "field id=49 is unknown");
        assertRefused(APPEND, replaceByte(append, append.length - 2, 2), INVALID_INPUT, "out of order");
        assertRefused(DECIDE, replaceByte(encodeRefund("k", "c1"), 1, 99), ErrorCode.UNKNOWN_DECISION, "id=99");
        assertRefused(DECIDE, replaceByte(encodeRefund("k", "c1"), 7, 0), INVALID_INPUT, "event_id is required");
        assertRefused(
                READ_AGGREGATES, requests.encodeAggregatesRead(9, "c1", false), ErrorCode.UNKNOWN_KEY_NAME, "index=9");
        assertRefused(
                FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 257), INVALID_INPUT, "limit must be 1 to 256");
        assertThatThrownBy(() -> execute(FrameType.PING, new byte[0])).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void refusesAnEventOver16KiB() {
        byte[] body = requests.encodeAppend("e", "c1", null, Map.of("merchant", "m".repeat(16_384), "amount", 1));
        assertRefused(APPEND, body, ErrorCode.TOO_LARGE, "the limit is 16384");
    }

    @Test
    void refusesKeysOfAnotherPartitionWithoutNamingThem() {
        String key = "4111111111111111";
        byte[] text = Requests.encodeText(key);
        int otherPartition = 1 - ClusterLayout.findPartition(text, 0, text.length, 2);
        Map<FrameType, byte[]> bodies = Map.of(
                APPEND,
                requests.encodeAppend("e", key, null, FIELDS),
                BIND,
                encodeRefund(key, "c1"),
                DECIDE,
                encodeRefund("k", key),
                READ_AGGREGATES,
                requests.encodeAggregatesRead(1, key, false),
                FrameType.READ_EVENT,
                requests.encodeEventRead("e", key),
                FrameType.READ_BINDING,
                text);
        try (TestReplica other = new TestReplica(SCHEMA, otherPartition, 2, 1)) {
            bodies.forEach((type, body) -> assertThatThrownBy(() -> execute(other, type, body))
                    .hasMessageContaining("not to partition=" + otherPartition)
                    .hasMessageNotContaining(key));
        }
    }

    @Test
    void appliesEveryMutatedRequestThatPassesValidation() {
        Random random = new Random(1);
        Map<FrameType, byte[]> bodies = new TreeMap<>(Map.of(
                APPEND,
                requests.encodeAppend("e1", "4111", NOW, FIELDS),
                BIND,
                encodeRefund("k", "4111"),
                DECIDE,
                encodeRefund("k", "4111"),
                READ_AGGREGATES,
                requests.encodeAggregatesRead(1, "m1", true),
                FrameType.READ_EVENT,
                requests.encodeEventRead("e1", "4111"),
                FrameType.READ_OUTCOME_FEED,
                requests.encodeFeedRead(0, 3)));
        int refusalCount = 0;
        for (int round = 0; round < 3000; round++) {
            for (Map.Entry<FrameType, byte[]> request : bodies.entrySet()) {
                byte[] body = Arrays.copyOf(request.getValue(), request.getValue().length + random.nextInt(-1, 2));
                body[random.nextInt(body.length)] = (byte) random.nextInt();
                try {
                    execute(request.getKey(), body);
                } catch (VelocityException | MalformedDataException exception) {
                    refusalCount++;
                }
            }
        }
        assertThat(refusalCount).isGreaterThan(1000);
        assertThat(replica.getState().getOffset()).isGreaterThan(500);
    }

    private byte[] encodeRefund(String idempotencyKey, String card) {
        return requests.encodeDecision("refund", idempotencyKey, card, "e1", Map.of("amount", 1));
    }

    private static byte[] replaceByte(byte[] body, int index, int value) {
        byte[] changed = body.clone();
        changed[index] = (byte) value;
        return changed;
    }

    private void assertInvalidField(String name, @Nullable Object value, String message) {
        Map<String, Object> fields = new HashMap<>(FIELDS);
        fields.put(name, value);
        assertRefused(APPEND, requests.encodeAppend("e", "c1", null, fields), INVALID_INPUT, message);
    }

    private void assertRefused(FrameType type, byte[] body, ErrorCode code, String message) {
        assertThatThrownBy(() -> execute(type, body))
                .hasFieldOrPropertyWithValue("code", code)
                .hasMessageContaining(message);
        assertThat(replica.getState().getOffset()).isZero();
    }

    private void execute(FrameType type, byte[] body) {
        execute(replica, type, body);
    }

    private static void execute(TestReplica target, FrameType type, byte[] body) {
        if (WRITE_TYPES.contains(type)) {
            target.executeWrite(type, body, NOW);
        } else {
            target.executeRead(type, body, NOW);
        }
    }
}
