package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Runs one partition's share of {@code workloads/peak.yaml} at 1,000,000 authorizations per second through {@link
 * PartitionState}, and returns the records of its checkpoints.
 */
final class PaymentTraffic implements AutoCloseable {
    enum IdFormat {
        RANDOM_UUID,
        UUID_V7,
        SEQUENTIAL,
        HEXADECIMAL_64
    }

    /**
     * @param isGuarded whether each append has the decision, country and device of {@code examples/fraud-rules.yaml}
     * @param newCardShare the share of events whose card is never seen again
     */
    record Shape(boolean isGuarded, IdFormat idFormat, int cardCount, int merchantCount, double newCardShare) {}

    private static final int EVENTS_PER_SECOND = 1_000_000 / 18;
    private static final int EVENTS_PER_ENTRY = 25;
    private static final double REFUND_RATIO = 0.013;
    private static final int MAX_CHARGE_COUNT = 100_000;

    private static final class Charge {
        byte[] id;
        byte[] card;
        byte[] key;
        byte[] value;
    }

    private final Shape shape;
    private final PartitionState state;
    private final int refundDecisionId;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Charge> charges = new ArrayList<>();
    private final ByteWriter entry = new ByteWriter();
    private long eventCount;
    private long time;

    PaymentTraffic(Shape shape) throws IOException {
        this.shape = shape;
        String name = shape.isGuarded ? "fraud-rules.yaml" : "payments.yaml";
        // Clients hash a sensitive value, which then has the form of a UUID.
        Schema schema = Schema.parse(
                Files.readString(Path.of("../examples", name)).replace("sensitive: true", "sensitive: false"), name);
        refundDecisionId = schema.getStreams().getFirst().decisions().stream()
                .map(DecisionDefinition::name)
                .toList()
                .indexOf("refund");
        state = new PartitionState(schema, 0, 1, 1, null);
    }

    List<TestRecord> runCheckpoint(int addedEventCount) {
        for (int index = 0; index < addedEventCount; index += EVENTS_PER_ENTRY) {
            applyEntry();
        }
        List<TestRecord> records = new ArrayList<>();
        for (RecordCursor cursor = state.beginCheckpoint().records().openCursor(); cursor.moveToNext(); ) {
            records.add(new TestRecord(cursor.copyKey(), cursor.copyValue()));
        }
        state.completeCheckpoint();
        // Nothing delivers the deltas here, so the outbox spills them as in an outage.
        records.removeIf(record -> OutboxRecord.isOutboxKey(record.key()));
        return records;
    }

    @Override
    public void close() {
        state.close();
    }

    private void applyEntry() {
        time = 1_800_000_000_000L + eventCount * 1000 / EVENTS_PER_SECOND;
        entry.clear();
        entry.writeLong(time);
        Charge charge = null;
        for (int index = 0; index < EVENTS_PER_ENTRY; index++) {
            charge = writeAppend();
        }
        Charge refunded =
                charges.isEmpty() || random.nextDouble() >= REFUND_RATIO * EVENTS_PER_ENTRY ? null : writeRefund();
        // Stands for the deliveries and trims between the events.
        state.getDigest().setWritesProbes(false);
        for (int count = random.nextInt(8); count > 0; count--) {
            state.writeDigestCommand(entry);
        }
        state.applyEntry(1, entry.toByteArray(), 0, null);
        charge.value = state.findRecentRecord(charge.key);
        if (charges.size() < MAX_CHARGE_COUNT) {
            charges.add(charge);
        } else {
            charges.set(random.nextInt(MAX_CHARGE_COUNT), charge);
        }
        if (refunded != null) {
            refunded.value = Objects.requireNonNullElse(state.findRecentRecord(refunded.key), refunded.value);
        }
        while (state.sweep()) {
            Thread.onSpinWait();
        }
    }

    private Charge writeAppend() {
        Charge charge = new Charge();
        long card = random.nextDouble() < shape.newCardShare ? -1 - eventCount : drawZipfRank(shape.cardCount);
        SplittableRandom cardBits = new SplittableRandom(card);
        charge.card = encodeText(new UUID(cardBits.nextLong(), cardBits.nextLong()).toString());
        charge.id = encodeText(createId());
        ByteWriter body = new ByteWriter()
                .writeVarLong(0)
                .writeByte(shape.isGuarded ? 5 : 1)
                .writeBytes(charge.id)
                .writeBytes(charge.card);
        body.writeVarLong(time - random.nextInt(random.nextDouble() < 0.005 ? 5000 : 300));
        if (shape.isGuarded) {
            body.writeVarLong(0).writeVarLong(0);
        }
        long merchant = random.nextDouble() < 0.05 ? 0 : drawZipfRank(shape.merchantCount);
        body.writeVarLong(3)
                .writeBytes(encodeText(
                        Long.toString(4_000_000_000_000_000L + merchant * 2_654_435_761L % 1_000_000_000_000_000L)));
        body.writeVarLong(4).writeSignedVarLong(1 + (long) (2500 * Math.exp(1.2 * random.nextGaussian())));
        if (shape.isGuarded) {
            body.writeVarLong(7).writeBytes(encodeText(Integer.toString(cardBits.nextInt(50))));
            body.writeVarLong(9).writeBytes(encodeText(Integer.toString(cardBits.nextInt(30_000_000))));
        }
        charge.key = writeCommand(FrameType.APPEND, body, null).getRecordKeys()[0];
        eventCount++;
        return charge;
    }

    private Charge writeRefund() {
        Charge charge = charges.get(random.nextInt(charges.size()));
        ByteWriter body = new ByteWriter()
                .writeVarLong(0)
                .writeVarLong(refundDecisionId)
                .writeBytes(encodeText(createRandomUuid(4, random.nextLong())));
        body.writeBytes(charge.card)
                .writeBoolean(true)
                .writeBytes(charge.id)
                .writeVarLong(0)
                .writeSignedVarLong(random.nextInt(1, 1000));
        writeCommand(FrameType.BIND, body, null);
        writeCommand(FrameType.DECIDE, body, charge.value);
        return charge;
    }

    private PreparedWrite writeCommand(FrameType type, ByteWriter body, byte[] storedEvent) {
        PreparedWrite write = state.prepareWrite(type, new ByteReader(body.toByteArray()));
        byte[][] stored = new byte[write.getRecordKeys().length][];
        if (storedEvent != null) {
            byte[][] keys = write.getRecordKeys();
            Arrays.setAll(stored, index -> RecordKeys.isEventKey(keys[index]) ? storedEvent : null);
        }
        write.writeCommand(stored, time, entry);
        return write;
    }

    private String createId() {
        return switch (shape.idFormat) {
            case RANDOM_UUID -> createRandomUuid(4, random.nextLong());
            case UUID_V7 -> createRandomUuid(7, (time - random.nextInt(20)) << 16 | random.nextInt(1 << 16));
            case SEQUENTIAL -> "order-" + (1_000_000_000 + 18 * eventCount + random.nextInt(18));
            case HEXADECIMAL_64 ->
                random.longs(4).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining());
        };
    }

    private String createRandomUuid(long version, long highBits) {
        return new UUID((highBits & ~0xF000L) | version << 12, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
    }

    /** Approximates a Zipf distribution with exponent 0.7. */
    private long drawZipfRank(int count) {
        return (long) Math.pow(1 + random.nextDouble() * (Math.pow(count, 0.3) - 1), 1 / 0.3);
    }

    private static byte[] encodeText(String text) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }
}
