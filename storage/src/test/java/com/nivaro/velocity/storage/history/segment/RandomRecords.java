package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Generates records of every kind, with a random schema and id format for each stream, and some whose bytes have been
 * changed at random. It remembers the first versions of events.
 */
final class RandomRecords {

    private static final int[] STREAM_IDS = {0, 1, 900};
    private static final int TEXT_STYLE_COUNT = 11;

    record FirstVersion(int streamId, long offset, byte[] primaryKey, TestRecord record) {}

    private record StreamShape(
            int id, int idStyle, int keyStyle, int keyCount, int fieldCount, double presence, long seed) {}

    final List<FirstVersion> firstVersions = new ArrayList<>();

    private final SplittableRandom random;
    private final List<StreamShape> streams = new ArrayList<>();
    private final double mutationShare;
    private long offset;
    private long logTime = 1_800_000_000_000L;
    private long feedIndex;

    RandomRecords(long seed) {
        random = new SplittableRandom(seed);
        mutationShare = random.nextBoolean() ? 0 : 0.05;
        for (int id : STREAM_IDS) {
            int fieldCount = random.nextInt(8) == 0 ? 150 : random.nextInt(8);
            streams.add(new StreamShape(
                    id,
                    (int) ((seed + id) % TEXT_STYLE_COUNT),
                    random.nextInt(TEXT_STYLE_COUNT),
                    1 << random.nextInt(14),
                    fieldCount,
                    random.nextBoolean() ? 1 : random.nextDouble(),
                    random.nextLong()));
        }
    }

    List<TestRecord> createRecords(int commandCount) {
        List<TestRecord> records = new ArrayList<>();
        for (int index = 0; index < commandCount; index++) {
            offset += random.nextInt(10) == 0 ? random.nextInt(1, 30) : 1;
            logTime += random.nextInt(20) == 0 ? 1 : 0;
            StreamShape stream = streams.get(random.nextInt(4) == 0 ? random.nextInt(STREAM_IDS.length) : 0);
            switch (random.nextInt(20)) {
                case 0, 1 -> addUpdate(records);
                case 2 -> addDecision(stream, records);
                case 3 -> addOtherRecord(stream, records);
                default -> addEvent(stream, records);
            }
        }
        return records;
    }

    private void addEvent(StreamShape stream, List<TestRecord> records) {
        byte[] id = createText(stream.idStyle, offset);
        byte[] primaryKey = createText(stream.keyStyle, random.nextInt(stream.keyCount));
        byte[] key = createKey(stream.id, 0, id, primaryKey);
        // As after the expiry of an event, whose id is then free.
        if (!firstVersions.isEmpty() && firstVersions.getLast().streamId == stream.id && random.nextInt(50) == 0) {
            primaryKey = firstVersions.getLast().primaryKey;
            key = firstVersions.getLast().record.key();
        }
        int flags = random.nextInt(10) == 0 ? random.nextInt(256) & ~16 : 33;
        long time = logTime - random.nextInt(300) + 10;
        ByteWriter value = writeEventHeader(flags, time, offset);
        int headerSize = value.getSize();
        if ((flags & 2) != 0) {
            value.writeSizedBytes(createFields(stream, 1));
        }
        byte[] outcome = null;
        if ((flags & 4) != 0) {
            byte[] body = DecisionBody.forAppend(key, random.nextInt(3), createFields(stream, 2))
                    .array();
            byte[] decisionId = Hashes.computeSha256(new ByteWriter()
                    .writeByte(0xFF)
                    .writeBytes(key)
                    .writeVarLong(time)
                    .toByteArray());
            outcome = random.nextBoolean() ? createOutcome(stream, body, decisionId) : createCompactOutcome(stream);
            value.writeSizedBytes(outcome);
        }
        TestRecord event = new TestRecord(
                key, mutateBytes(value.writeBytes(createFields(stream, 0)).toByteArray(), headerSize));
        records.add(event);
        firstVersions.add(new FirstVersion(stream.id, offset, primaryKey, event));
        if (outcome != null) {
            addFeedRecord(
                    stream,
                    random.nextBoolean()
                            ? outcome
                            : new ByteWriter()
                                    .writeByte(4)
                                    .writeSizedBytes(key)
                                    .writeBytes(event.value())
                                    .toByteArray(),
                    records);
        }
    }

    private void addUpdate(List<TestRecord> records) {
        if (firstVersions.isEmpty()) {
            return;
        }
        FirstVersion first = random.nextBoolean()
                ? firstVersions.getLast()
                : firstVersions.get(random.nextInt(firstVersions.size()));
        StreamShape stream = streams.get(Arrays.binarySearch(STREAM_IDS, first.streamId));
        ByteWriter value = writeEventHeader(random.nextBoolean() ? 19 : 50, logTime - 5000, first.offset)
                .writeVarLong(logTime);
        int headerSize = value.getSize();
        value.writeSizedBytes(createFields(stream, 1)).writeBytes(createFields(stream, 0));
        byte[] bytes = mutateBytes(value.toByteArray(), headerSize);
        records.add(new TestRecord(
                first.record.key(),
                random.nextDouble() < mutationShare ? Arrays.copyOf(bytes, random.nextInt(5)) : bytes));
    }

    private void addDecision(StreamShape stream, List<TestRecord> records) {
        byte[] idempotencyKey = createText(stream.idStyle, offset);
        ByteWriter body = new ByteWriter()
                .writeVarLong(stream.id)
                .writeVarLong(random.nextInt(3))
                .writeBytes(idempotencyKey);
        boolean hasEvent = random.nextBoolean();
        body.writeBytes(createText(stream.keyStyle, random.nextInt(stream.keyCount)))
                .writeBoolean(hasEvent);
        body.writeBytes(hasEvent ? createText(stream.idStyle, random.nextLong(offset)) : new byte[0])
                .writeBytes(createFields(stream, 2));
        byte[] outcome = createOutcome(
                stream,
                body.toByteArray(),
                DecisionBody.decode(body.toByteArray()).computeDecisionId());
        records.add(new TestRecord(
                createKey(0, 1, idempotencyKey), BindingRecord.encodeValue(random.nextInt(300), createBytes(32))));
        records.add(new TestRecord(createKey(0, 2, idempotencyKey), mutateBytes(outcome, 0)));
        addFeedRecord(stream, outcome, records);
    }

    private void addOtherRecord(StreamShape stream, List<TestRecord> records) {
        byte[] primaryKey = createText(stream.keyStyle, random.nextInt(stream.keyCount));
        switch (random.nextInt(4)) {
            case 0 ->
                records.add(new TestRecord(
                        createKey(stream.id, 4, primaryKey),
                        mutateBytes(KeyStateRecord.encodeValue(createFields(stream, 3)), 0)));
            case 1 -> {
                ByteWriter value = writeEventHeader(1, logTime - 7, offset)
                        .writeVarLong(logTime)
                        .writeBytes(createBytes(random.nextInt(30)));
                records.add(new TestRecord(
                        createKey(stream.id, 5, createText(stream.idStyle, offset), primaryKey),
                        mutateBytes(value.toByteArray(), 0)));
            }
            case 2 ->
                records.add(new TestRecord(
                        createKey(0, random.nextInt(6, 16), createBytes(2)),
                        createBytes(1 << random.nextInt(random.nextInt(20) == 0 ? 18 : 8))));
            default -> records.add(new TestRecord(createBytes(random.nextInt(4)), createBytes(random.nextInt(3))));
        }
    }

    private void addFeedRecord(StreamShape stream, byte[] value, List<TestRecord> records) {
        records.add(new TestRecord(RecordKeys.createFeedKey(stream.id, feedIndex++), mutateBytes(value, 0)));
    }

    private ByteWriter writeEventHeader(int flags, long time, long eventOffset) {
        ByteWriter value = new ByteWriter()
                .writeByte(flags)
                .writeVarLong(time)
                .writeVarLong(1 + eventOffset / 5000)
                .writeVarLong(eventOffset);
        return (flags & 32) == 0 ? value : value.writeSignedVarLong(logTime - time);
    }

    private byte[] createOutcome(StreamShape stream, byte[] body, byte[] decisionId) {
        ByteWriter value = new ByteWriter();
        if (random.nextBoolean()) {
            value.writeByte(2);
        } else {
            value.writeByte(3)
                    .writeSizedBytes(
                            Arrays.copyOf(body, DecisionBody.decode(body).parametersOffset()));
        }
        String reason = createReason();
        value.writeVarLong(1 + offset / 5000)
                .writeVarLong(offset)
                .writeVarLong(logTime)
                .writeInt(body.length)
                .writeBytes(body);
        value.writeBoolean(reason.isEmpty()).writeString(reason).writeBytes(decisionId, 0, 16);
        for (byte[] fields : List.of(createFields(stream, 1), createFields(stream, 3))) {
            value.writeInt(fields.length).writeBytes(fields);
        }
        return value.toByteArray();
    }

    private byte[] createCompactOutcome(StreamShape stream) {
        ByteWriter value = new ByteWriter()
                .writeByte(5)
                .writeVarLong(random.nextInt(3))
                .writeByte(random.nextInt(2))
                .writeString(createReason());
        for (int section : new int[] {2, 2, 1, 3}) {
            value.writeSizedBytes(createFields(stream, section));
        }
        return value.toByteArray();
    }

    private String createReason() {
        return List.of("", "", "daily_limit_exceeded", "rule_7", "rule_12", "42")
                .get(random.nextInt(6));
    }

    private byte[] createFields(StreamShape stream, int section) {
        ByteWriter fields = new ByteWriter();
        SplittableRandom schema = new SplittableRandom(stream.seed + section);
        for (int id = 0; id < (section == 0 ? stream.fieldCount : 2); id++) {
            int style = schema.nextInt(2 * TEXT_STYLE_COUNT);
            int bitCount = schema.nextInt(1, 65);
            if (random.nextDouble() >= stream.presence) {
                continue;
            }
            if (style < TEXT_STYLE_COUNT) {
                fields.writeVarLong(2L * id + 1)
                        .writeBytes(createText(style, random.nextLong() >>> -(1 + bitCount / 3)));
            } else {
                fields.writeVarLong(2L * id).writeSignedVarLong(random.nextLong() >> -bitCount);
            }
        }
        return fields.toByteArray();
    }

    /** Returns the same text for the same arguments. */
    private static byte[] createText(int style, long number) {
        SplittableRandom bits = new SplittableRandom(number);
        String text = switch (style) {
            case 0 -> new UUID(bits.nextLong(), bits.nextLong()).toString();
            case 1 ->
                new UUID(
                                (1_800_000_000_000L + number) << 16 | 0x7000 | bits.nextInt(4096),
                                bits.nextLong() >>> 2 | Long.MIN_VALUE)
                        .toString();
            case 2 -> Long.toString(number);
            case 3 -> "order-" + number;
            case 4 -> String.format(Locale.ROOT, "tx%012d", number);
            case 5 -> bits.longs(4).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining());
            case 6 -> "0".repeat(bits.nextInt(3)) + Long.toUnsignedString(bits.nextLong() >>> bits.nextInt(64));
            case 7 -> "zürich-東京-".repeat(bits.nextInt(3)) + Long.toString(bits.nextLong(), 36);
            case 8 -> "n" + "0".repeat(bits.nextInt(3)) + Long.toUnsignedString(bits.nextLong() >>> bits.nextInt(8));
            case 9 -> bits.nextInt(20) == 0 ? "" : Long.toString(number, 36).repeat(bits.nextInt(1, 50));
            default -> PackedText.read(new ByteReader(createText(bits.nextInt(TEXT_STYLE_COUNT - 1), number)));
        };
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }

    private static byte[] createKey(int streamId, int kind, byte[]... parts) {
        ByteWriter key = new ByteWriter().writeVarLong(streamId * 16L + kind);
        Arrays.stream(parts).forEach(key::writeBytes);
        return key.toByteArray();
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private byte[] mutateBytes(byte[] bytes, int startIndex) {
        if (startIndex == bytes.length || random.nextDouble() >= mutationShare) {
            return bytes;
        }
        byte[] mutated = bytes.clone();
        mutated[random.nextInt(startIndex, bytes.length)] ^= (byte) (1 << random.nextInt(8));
        return mutated;
    }
}
