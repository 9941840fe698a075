package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition at feature level 2 answers the requests of release 0.3.0 with the bytes of that release. */
final class AnswerBytesTest {
    private static final Path RECORDING = Path.of("../compatibility/0.3.0/requests.txt");
    private static final HexFormat HEX = HexFormat.of();
    private static final long TIME = 1_800_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields:
                  card: string
                  merchant: {type: string, optional: true}
                  amount: int
                  note: {type: string, optional: true}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates:
                  card:
                    count: {function: count, window: 5m}
                    spend: {function: sum, field: amount, window: 5m}
                decisions:
                  refund:
                    target: event
                    parameters: {amount: int}
                    update: {refunded: "event.refunded + params.amount"}
                  decline:
                    target: append
                    require: [{condition: "event.amount < 100", reason: too_large}]
            """, "s.yaml");

    @Test
    void givesTheRecordedAnswers() throws IOException {
        List<String> lines = Files.readAllLines(RECORDING);
        assertThat(lines).isNotEmpty();
        try (TestReplica replica = createReplica()) {
            for (String line : lines) {
                String[] columns = line.split(" ", -1);
                byte[] answer = executeRequest(replica, FrameType.valueOf(columns[0]), HEX.parseHex(columns[1]));
                assertThat(HEX.formatHex(answer)).as(line).isEqualTo(columns[2]);
            }
        }
    }

    private static TestReplica createReplica() {
        TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
        ByteWriter activation = TestReplica.beginEntry(TIME);
        EvaluationRules.writeActivation(activation);
        replica.applyEntry(activation, null);
        return replica;
    }

    private static byte[] executeRequest(TestReplica replica, FrameType type, byte[] body) {
        ByteReader answer = type.name().startsWith("READ_")
                ? replica.executeRead(type, body, TIME)
                : replica.executeWrite(type, body, TIME);
        return answer.readBytes(answer.getRemaining());
    }
}
