package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Partition states for {@link FakeShardHost#LAYOUT}, which tests change without a log. */
public final class TestStates {
    public static final String SCHEMA_TEXT = """
            streams:
              charges:
                fields: {card: string, merchant: string}
                primary_key: card
                aggregates:
                  card: {count_5m: {function: count, window: 5m}}
                  merchant: {count_5m: {function: count, window: 5m}}
            """;
    public static final Schema SCHEMA = Schema.parse(SCHEMA_TEXT, "test");

    private TestStates() {}

    public static PartitionState createState(int partition) {
        return new PartitionState(SCHEMA, partition, FakeShardHost.LAYOUT.getPartitionCount(), 1, null);
    }

    public static void applyCommand(PartitionState state, Consumer<ByteWriter> commandEncoder) {
        ByteWriter entry = new ByteWriter().writeLong(1_800_000_000_000L);
        commandEncoder.accept(entry);
        state.applyEntry(1, entry.toByteArray(), 0, null);
    }

    /** Appends one charge to the state of {@code partition}, for a merchant of {@code destination}. */
    public static void appendCharge(PartitionState state, int partition, int destination) {
        ByteWriter body = new ByteWriter().writeVarLong(0).writeByte(0);
        PackedText.write(body, "event-" + state.getOffset());
        PackedText.write(body, findKey(partition));
        int merchantFieldId = SCHEMA.getStreams().getFirst().fields().stream()
                .filter(field -> field.name().equals("merchant"))
                .findFirst()
                .orElseThrow()
                .id();
        PackedText.write(body.writeVarLong(2L * merchantFieldId + 1), findKey(destination));
        PreparedWrite write = state.prepareWrite(FrameType.APPEND, new ByteReader(body.toByteArray()));
        applyCommand(
                state,
                entry -> write.writeCommand(new byte[write.getRecordKeys().length][], 1_800_000_000_000L, entry));
    }

    private static String findKey(int partition) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> FakeShardHost.LAYOUT.findPartition(key) == partition)
                .findFirst()
                .orElseThrow();
    }
}
