package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * A key with a maximum, which no event has, makes appends take the general path. A delta does so at the end of its entry.
 */
class PlainAppendsTest {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final String SCHEMA_TEXT = """
            streams:
              transactions:
                fields:
                  card: string
                  merchant: string
                  note: {type: string, optional: true}
                  amount: int
                  tip: {type: int, default: 7}
                  device: {type: string, optional: true}
                  unused: {type: string, optional: true}
                primary_key: card
                %s
                aggregates:
                  card:
                    tips: {function: sum, field: tip, window: 2h}
                    count: {function: count, window: 1s}
                    spend: {function: sum, field: amount, window: 1s}
                  merchant:
                    mean: {function: avg, field: amount, window: 2s}
                    tips: {function: sum, field: tip, window: 2s}
                  device:
                    count: {function: count, window: 1s}
                  %s
            """;

    @Property(seed = "1", tries = 30)
    void givesTheAnswersRecordsAndDeltasOfTheGeneralPath(@ForAll long seed, @ForAll boolean hasShortRetention) {
        String retention = hasShortRetention ? "retention: 1h" : "";
        Schema plain = Schema.parse(SCHEMA_TEXT.formatted(retention, ""), "plain");
        Schema general = Schema.parse(
                SCHEMA_TEXT.formatted(retention, "unused: {top: {function: max, field: amount, window: 1s}}"),
                "general");
        assertThat(applyTraffic(plain, seed, true)).isEqualTo(applyTraffic(general, seed, false));
    }

    /** Returns every answer and delta, and then the content of a checkpoint. */
    private static List<String> applyTraffic(Schema schema, long seed, boolean isPlain) {
        Requests requests = new Requests(schema, 0);
        SplittableRandom random = new SplittableRandom(seed);
        List<byte[]> outputs = new ArrayList<>();
        try (TestReplica replica = new TestReplica(schema, 0, 1, seed)) {
            PartitionState state = replica.getState();
            long time = START_TIME;
            for (int index = 0; index < 300; index++) {
                time += random.nextInt(50);
                ByteWriter entry = TestReplica.beginEntry(time);
                byte[] body = requests.encodeAppend(
                        createText(random, index),
                        createText(random, random.nextInt(3)),
                        random.nextInt(8) == 0 && !schema.hasRetention()
                                ? null
                                : Long.valueOf(time - random.nextInt(2500)),
                        createFields(random));
                replica.writeCommand(state.prepareWrite(FrameType.APPEND, new ByteReader(body)), time, entry);
                outputs.add(applyCommand(replica, entry, time, random.nextBoolean()));

                ByteWriter batch = new ByteWriter();
                state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
                outputs.add(batch.toByteArray());
                entry = TestReplica.beginEntry(time);
                state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
                applyCommand(replica, entry, time, isPlain);

                byte[] read = requests.encodeAggregatesRead(random.nextInt(3), createText(random, 1), false);
                outputs.add(replica.executeRead(FrameType.READ_AGGREGATES, read, time)
                        .getArray());
            }
            CheckpointCut cut = replica.beginCheckpoint();
            outputs.addAll(cut.windowChunks());
            for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
                outputs.add(cursor.copyKey());
                outputs.add(cursor.copyValue());
            }
        }
        return outputs.stream().map(HexFormat.of()::formatHex).toList();
    }

    /** Returns the answer to the command of {@code entry}. A refusal follows it in the same entry or in the next. */
    private static byte[] applyCommand(TestReplica replica, ByteWriter entry, long time, boolean isPadded) {
        ByteWriter refusalEntry = isPadded ? entry : TestReplica.beginEntry(time);
        CommandType.writeRefusal(ErrorCode.INVALID_INPUT, " ".repeat(ByteWriter.PADDING_BYTES), refusalEntry);
        byte[] answer = replica.applyAsOwner(entry).getFirst().answer();
        if (!isPadded) {
            replica.applyAsOwner(refusalEntry);
        }
        return answer;
    }

    private static Map<String, Object> createFields(SplittableRandom random) {
        Map<String, Object> fields = new HashMap<>();
        fields.put("merchant", createText(random, random.nextInt(3)));
        fields.put("amount", random.nextLong() >> random.nextInt(Long.SIZE));
        if (random.nextInt(8) > 0) {
            fields.put("tip", random.nextLong(-200, 200));
        }
        if (random.nextInt(4) > 0) {
            fields.put("device", createText(random, random.nextInt(3)));
        }
        if (random.nextBoolean()) {
            fields.put("note", "n".repeat(random.nextInt(300)));
        }
        return fields;
    }

    private static String createText(SplittableRandom random, int number) {
        return switch (random.nextInt(4)) {
            case 0 -> new UUID(number, number).toString();
            case 1 -> Long.toString(4_000_000_000_000_000L + number);
            case 2 -> "t" + number;
            default -> "t".repeat(150) + number;
        };
    }
}
