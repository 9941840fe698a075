package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.row.RecordLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Reads the input as sized keys and values, whatever their form, and requires the store to return exactly those bytes. */
public final class SegmentRecordTarget implements FuzzTarget {
    static final Pacer PACER = new Pacer(Long.MAX_VALUE);

    private final Path directory;

    public SegmentRecordTarget(Path directory) {
        this.directory = directory;
    }

    /** Returns records of each kind: a plain and a guarded event, an update, a decision, key state and an answer. */
    static byte[] createSeed(String id, String merchant) {
        byte[] idText = encodeText(id);
        byte[] card = encodeText("3b241101-e2bb-4255-8caf-4136c566a962");
        byte[] identity = new ByteWriter().writeBytes(idText).writeBytes(card).toByteArray();
        byte[] fields = new ByteWriter()
                .writeByte(3)
                .writeBytes(encodeText(merchant))
                .writeByte(4)
                .writeSignedVarLong(2500)
                .toByteArray();
        ByteWriter records = new ByteWriter();
        byte[] key = RecordKeys.createEventKey(0, identity, 0, identity.length);
        for (int offset = 1; offset <= 3; offset++) {
            records.writeSizedBytes(key)
                    .writeSizedBytes(writeHeader(1, offset).writeBytes(fields).toByteArray());
        }
        byte[] compactOutcome = {5, 0, 0, 2, 'n', 'o', 0, 0, 2, 10, 0, 2, 0, 100};
        byte[] guarded = writeHeader(37, 4)
                .writeSignedVarLong(7)
                .writeSizedBytes(compactOutcome)
                .writeBytes(fields)
                .toByteArray();
        records.writeSizedBytes(key).writeSizedBytes(guarded).writeSizedBytes(RecordKeys.createFeedKey(0, 0));
        records.writeSizedBytes(new ByteWriter()
                .writeByte(4)
                .writeSizedBytes(key)
                .writeBytes(guarded)
                .toByteArray());
        byte[] guard = encodeOutcome(DecisionBody.forAppend(key, 0, fields).array(), fields);
        records.writeSizedBytes(key)
                .writeSizedBytes(writeHeader(23, 4)
                        .writeVarLong(2000)
                        .writeSizedBytes(fields)
                        .writeSizedBytes(guard)
                        .toByteArray());
        byte[] outcome = encodeOutcome(
                new ByteWriter()
                        .writeByte(0)
                        .writeByte(1)
                        .writeBytes(identity)
                        .writeByte(1)
                        .writeBytes(idText)
                        .toByteArray(),
                fields);
        records.writeSizedBytes(RecordKeys.createBindingKey(idText, 0, idText.length))
                .writeSizedBytes(new byte[34]);
        records.writeSizedBytes(RecordKeys.createOutcomeKey(idText, 0, idText.length))
                .writeSizedBytes(outcome);
        records.writeSizedBytes(RecordKeys.createFeedKey(0, 1)).writeSizedBytes(outcome);
        records.writeSizedBytes(RecordKeys.createStateKey(0, card, 0, card.length))
                .writeSizedBytes(KeyStateRecord.encodeValue(fields));
        records.writeSizedBytes(
                RecordKeys.writeAnswerKey(key, 0, key.length, new ByteWriter()).toByteArray());
        return records.writeSizedBytes(
                        writeHeader(1, 4).writeVarLong(1001).writeBytes(fields).toByteArray())
                .toByteArray();
    }

    static List<byte[]> createRecordSeeds() {
        return List.of(
                createSeed("0191b7a4-5c2e-7d3a-9f10-5b6c7d8e9f00", "Corner Shop"),
                createSeed("order-0042", "4000012345678901"),
                createSeed("1234567", "m17"));
    }

    /** Appends the records of {@code input} up to its first defect, and returns them. */
    static List<Map.Entry<ByteBuffer, ByteBuffer>> appendRecords(SegmentStore store, byte[] input) throws IOException {
        List<Map.Entry<ByteBuffer, ByteBuffer>> records = new ArrayList<>();
        try (SegmentAppender appender = store.beginAppend(0, new KeyHashSink(), PACER)) {
            try {
                // Each stream has its own buffers, so the count bounds the allocation.
                for (ByteReader reader = new ByteReader(input); records.size() < 40; ) {
                    records.add(Map.entry(
                            ByteBuffer.wrap(reader.readSizedBytes()), ByteBuffer.wrap(reader.readSizedBytes())));
                }
            } catch (MalformedDataException _) {
                // The input has ended.
            }
            for (Map.Entry<ByteBuffer, ByteBuffer> record : records) {
                appender.addRecord(
                        record.getKey().array(),
                        0,
                        record.getKey().limit(),
                        record.getValue().array(),
                        0,
                        record.getValue().limit());
            }
            store.publish(appender.prepare());
        }
        return records;
    }

    static SegmentStore openStore(Path directory, SegmentState state) {
        return new SegmentStore(directory, state, SegmentOptions.DEFAULT, new SplittableRandom(1));
    }

    @Override
    public List<byte[]> createSeeds() {
        return createRecordSeeds();
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        try (SegmentStore store = openStore(directory, SegmentState.EMPTY)) {
            List<Map.Entry<ByteBuffer, ByteBuffer>> records = appendRecords(store, input);
            List<Map.Entry<ByteBuffer, ByteBuffer>> scanned = new ArrayList<>();
            Map<ByteBuffer, byte[]> foundValues = new HashMap<>();
            for (Segment segment : store.getState().segments()) {
                store.scanSegment(
                        segment.id(),
                        (address, array, keyLength, valueLength) -> {
                            ByteBuffer key = ByteBuffer.wrap(Arrays.copyOf(array, keyLength));
                            foundValues.put(key, store.findValue(address, key.array()));
                            return scanned.add(Map.entry(
                                    key,
                                    ByteBuffer.wrap(Arrays.copyOfRange(array, keyLength, keyLength + valueLength))));
                        },
                        PACER);
            }
            assertThat(scanned).containsExactlyInAnyOrderElementsOf(records);
            Map<ByteBuffer, byte[]> lastValues = new HashMap<>();
            records.forEach(
                    record -> lastValues.put(record.getKey(), record.getValue().array()));
            lastValues.forEach((key, value) -> {
                // The versions of a feed record have no order, because the processor puts only one.
                boolean isFeedKey = key.limit() > 0 && (key.get(0) & RecordLayout.KIND_MASK) == RecordLayout.KIND_FEED;
                assertThat(foundValues.get(key)).isNotNull().matches(found -> isFeedKey || Arrays.equals(found, value));
            });
        }
    }

    private static ByteWriter writeHeader(int flags, long offset) {
        return new ByteWriter()
                .writeByte(flags)
                .writeVarLong(1000)
                .writeVarLong(1)
                .writeVarLong(offset);
    }

    private static byte[] encodeOutcome(byte[] body, byte[] fields) {
        ByteWriter outcome = new ByteWriter()
                .writeByte(3)
                .writeSizedBytes(body)
                .writeVarLong(1)
                .writeVarLong(4)
                .writeVarLong(1001);
        outcome.writeInt(body.length)
                .writeBytes(body)
                .writeBoolean(false)
                .writeString("limit_exceeded")
                .writeBytes(DecisionBody.decode(body).computeDecisionId());
        return outcome.writeInt(fields.length).writeBytes(fields).writeInt(0).toByteArray();
    }

    private static byte[] encodeText(String text) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }

    private static final class KeyHashSink implements IndexEntrySink {
        @Override
        public long computeFingerprint(byte[] array, int offset, int length) {
            return ByteBuffer.wrap(array, offset, length).hashCode();
        }

        @Override
        public void addEntry(long fingerprint, long address) {
            // The scan reports the addresses.
        }
    }
}
