package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValidationTest extends FakeClusterFixture {
    private final Event event = FakeCluster.createEvent();

    @Test
    void namesTheInvalidFieldOfAnEventAndSendsNothing() {
        assertInvalid(event.with("colour", "red"), "unknown field 'colour'");
        assertInvalid(event.with("amount", "12"), "field 'amount' must have type int");
        assertInvalid(event.with("card", 4000), "field 'card' must have type string");
        assertInvalid(event.with("refunded", 1), "field 'refunded' is mutable");
        assertInvalid(Event.withId("e1").with("card", "4000"), "field 'amount' is required");
        assertInvalid(event.with("card", ""), "field 'card' has 0 bytes");
        assertInvalid(
                event.with("merchant", "\u00e9".repeat(129)),
                "field 'merchant' has 258 bytes, outside the limit of 1 to 256");
        assertInvalid(Event.withId("1".repeat(257)).with("card", "4000").with("amount", 1), "id has 257 bytes");
        assertInvalid(event.with("note", "\ud800"), "field 'note'");
        assertInvalid(event.withTime(-1), "time is before 1980");
        assertInvalid(event.withTime(1_793_611_800L), "not in seconds");
        assertInvalid(event.withTime(1_793_611_800_000_000L), "time is after 2199");
        assertFailure(client.appendAsync(STREAM, event.with("note", "x".repeat(16_384))), ErrorCode.TOO_LARGE, "16384");
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @Test
    void namesTheUnknownStreamKeyDecisionOrParameter() {
        assertFailure(client.appendAsync("payments", event), ErrorCode.UNKNOWN_STREAM, "payments");
        assertFailure(client.readAsync(STREAM, "device", "d"), ErrorCode.UNKNOWN_KEY_NAME, "device");
        assertFailure(
                client.appendAsync(STREAM, event, AppendOptions.DEFAULTS.withInclude(List.of("device"))),
                ErrorCode.UNKNOWN_KEY_NAME,
                "device");
        assertFailure(
                client.decideAsync(STREAM, DecisionRequest.of("void", "r1", "4000")),
                ErrorCode.UNKNOWN_DECISION,
                "void");
        assertFailure(
                client.decideAsync(STREAM, DecisionRequest.of("refund", "r1", "4000")),
                ErrorCode.INVALID_INPUT,
                "parameter 'amount' is required");
        assertFailure(
                client.readAsync(STREAM, "card", "4000", ReadOptions.DEFAULTS.withTimeout(Duration.ZERO)),
                ErrorCode.INVALID_INPUT,
                "timeout_ms=0");
    }

    @Test
    void refusesMalformedServerAddress() {
        assertThatThrownBy(() -> VelocityClient.builder().servers("localhost")).hasMessageContaining("host:port");
        assertThatThrownBy(() -> VelocityClient.builder().build()).hasMessageContaining("servers is required");
    }

    private void assertInvalid(Event invalidEvent, String expectedText) {
        assertFailure(client.appendAsync(STREAM, invalidEvent), ErrorCode.INVALID_INPUT, expectedText);
    }
}
