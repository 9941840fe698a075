package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code KeyStateUpdates} keeps an updated event for the decisions in flight, and evicts it without a further decision. */
class UpdateEvictionTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;
    private static final String MERCHANT = "merchant-of-the-refunded-event";
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                retention: 1h
                fields: {card: string, merchant: string}
                mutable_fields: {refund_count: {type: int, default: 0}}
                primary_key: card
                decisions:
                  refund: {target: event, update: {refund_count: "event.refund_count + 1"}}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @BeforeEach
    void appendEvent() {
        replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e", "c", NOW, Map.of("merchant", MERCHANT)), NOW);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void leavesAnExpiredEventOutOfTheCheckpointMetadata() {
        replica.applyEntry(encodeRefundEntry("r1"), null);
        replica.takeCheckpoint();
        replica.restartReplica(2);

        replica.applyEntry(encodeDigestEntry(NOW + HOUR), null);
        replica.applyEntry(encodeDigestEntry(NOW + 2 * HOUR), null);

        byte[] metadata = replica.getState().beginCheckpoint().encodeMetadata();
        assertThat(new String(metadata, StandardCharsets.ISO_8859_1)).doesNotContain(MERCHANT);
    }

    @Test
    void keepsAnUpdateForADecisionThatWasProposedBeforeItWasApplied() {
        replica.applyEntry(encodeDigestEntry(NOW), null);
        List<ByteWriter> entries = List.of(encodeRefundEntry("r1"), encodeDigestEntry(NOW), encodeDigestEntry(NOW));
        ByteWriter secondRefund = encodeRefundEntry("r2");

        entries.forEach(entry -> replica.applyEntry(entry, null));
        replica.takeCheckpoint();
        replica.restartReplica(2);
        ByteReader answer = replica.applyAsOwner(secondRefund).getFirst().openAnswer();

        Answers.Decision decision =
                Answers.readDecision(answer, SCHEMA.getStreams().getFirst());
        assertThat(decision.outcome().fields()).containsEntry("refund_count", 2L);
    }

    private ByteWriter encodeRefundEntry(String idempotencyKey) {
        ByteReader body = new ByteReader(requests.encodeDecision("refund", idempotencyKey, "c", "e", Map.of()));
        ByteWriter entry = TestReplica.beginEntry(NOW);
        replica.writeCommand(replica.getState().prepareWrite(FrameType.DECIDE, body), NOW, entry);
        return entry;
    }

    private ByteWriter encodeDigestEntry(long time) {
        ByteWriter entry = TestReplica.beginEntry(time);
        replica.getState().writeDigestCommand(entry);
        return entry;
    }
}
