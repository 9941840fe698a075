package com.nivaro.velocity.storage.checkpoint;

import static com.nivaro.velocity.storage.checkpoint.TestRecords.createEventValue;
import static com.nivaro.velocity.storage.checkpoint.TestRecords.putRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.Completeness;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A catch-up installs only records that are those which the log has put. */
class CatchUpProofTest {
    private static final int EVENT_COUNT = 10_000;
    private static final byte[] NAME = TestRecords.packText("request-1");
    private static final Pacer UNLIMITED = new Pacer(Long.MAX_VALUE);

    /** The records that the receiver has missed. */
    @SuppressWarnings("ImmutableEnumChecker") // No test changes the arrays.
    enum Missed {
        EVENT(StoreFixture.createKey(9, 0), createEventValue(9, 9L << 24)),
        UPDATE(StoreFixture.createKey(1, 5), createEventValue(8, (1L << 24) + 5)),
        OUTCOME(RecordKeys.createOutcomeKey(NAME, 0, NAME.length), new byte[] {2, 1, 2, 3}),
        FEED_RECORD(RecordKeys.createFeedKey(0, 0), new byte[] {2, 1, 2, 3}),
        BINDING(RecordKeys.createBindingKey(NAME, 0, NAME.length), BindingRecord.encodeValue(0, new byte[16])),
        KEY_STATE(TestRecords.createStateKey("account"), TestRecords.createStateValue(5)),
        DELTAS(
                OutboxRecord.createKey(0, 0),
                OutboxRecord.writeHeader(1, new ByteWriter()).writeLong(5).toByteArray());

        final byte[] key;
        final byte[] value;

        Missed(byte[] key, byte[] value) {
            this.key = key;
            this.value = value;
        }
    }

    private final List<StoreFixture> replicas = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void closeReplicas() {
        replicas.forEach(StoreFixture::close);
    }

    static Stream<Arguments> listFaults() {
        return Arrays.stream(Missed.values())
                .flatMap(missed -> Stream.of(Arguments.of(missed, true), Arguments.of(missed, false)));
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void noticesOneDroppedOrChangedRecordAndRecovers(Missed missed, boolean isDropped) throws Exception {
        StoreFixture receiver = createReplica(true);
        StoreFixture sender = createReplica(true);
        putMissedRecords(sender);

        assertThatIOException()
                .isThrownBy(() -> TransferPipe.runTransfer(
                        sender,
                        (input, output) -> receiver.store
                                .getTransfers()
                                .receiveCheckpoint(
                                        alterRecord(input, missed.key, isDropped),
                                        output,
                                        TransferPipe.ONE_LOG,
                                        UNLIMITED)))
                .withMessageContaining("but the records that were put have");

        receiver.assertStateAt(3);
        TransferPipe.transferCheckpoint(sender, receiver, TransferPipe.ONE_LOG);
        assertHasMissedRecords(receiver);
        assertThat(sender.store.hasDamage()).isFalse();
    }

    @Test
    void provesTheRecordsOfASenderThatHasCaughtUpItself() throws Exception {
        StoreFixture first = createReplica(true);
        StoreFixture second = createReplica(true);
        StoreFixture third = createReplica(true);
        putMissedRecords(first);

        TransferPipe.catchUpByRecords(first, second);
        TransferPipe.catchUpByRecords(second, third);

        assertHasMissedRecords(third);
        third.store.getVerifier().verifyChecksums();
        assertThat(readSegments(third).completeness()).isEqualTo(Completeness.PROVEN);
    }

    @Test
    void keepsItsStoreIfTheFilesOfTheSenderLackARecord() throws Exception {
        StoreFixture receiver = createReplica(true);
        StoreFixture sender = createReplica(true);
        putMissedRecords(sender);
        countUnstoredRecord(sender);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatIOException()
                    .isThrownBy(() -> TransferPipe.transferCheckpoint(sender, receiver, TransferPipe.ONE_LOG));
            receiver.assertStateAt(3);
        }

        assertThat(receiver.store.hasDamage()).isFalse();
        sender.reopenStore();
        assertThat(sender.store.hasDamage()).isTrue();
        StoreFixture intact = createReplica(true);
        putMissedRecords(intact);
        TransferPipe.transferCheckpoint(intact, receiver, TransferPipe.ONE_LOG);
        assertHasMissedRecords(receiver);
    }

    @Test
    void copiesRecordsOnlyFromTheFirstChecksumOn() throws Exception {
        StoreFixture sender = createReplica(false);
        StoreFixture earlyReceiver = createReplica(false);
        StoreFixture lateReceiver = createReplica(false);
        sender.writeCheckpointsThrough(4);
        lateReceiver.writeCheckpointsThrough(4);
        assertThat(readSegments(sender).completeness()).isEqualTo(Completeness.UNCHECKED);
        sender.store.enableChecksums();
        putMissedRecords(sender);

        TransferPipe.transferCheckpoint(sender, earlyReceiver, TransferPipe.ONE_LOG);
        TransferPipe.catchUpByRecords(sender, lateReceiver);

        assertThat(earlyReceiver.store.listFileNames()).isEqualTo(sender.store.listFileNames());
        assertHasMissedRecords(earlyReceiver);
        assertHasMissedRecords(lateReceiver);
        assertThat(readSegments(lateReceiver).completeness()).isEqualTo(Completeness.CHECKSUMMED);
    }

    @Test
    void keepsItsFormerStoreAfterRecordsOfASenderThatMayBeIncomplete() throws Exception {
        StoreFixture sender = createReplica(false);
        StoreFixture receiver = createReplica(true);
        sender.store.enableChecksums();
        // A compaction can have moved outdated key state into these records.
        putMissedRecords(sender);

        TransferPipe.catchUpByRecords(sender, receiver);

        assertThat(readSegments(receiver).completeness()).isEqualTo(Completeness.CHECKSUMMED);
        assertThat(receiver.findFiles("superseded-.*")).hasSize(1);
    }

    @Test
    void keepsALogarithmicNumberOfExtents() throws Exception {
        try (var replica = new StoreFixture(directory, 2000)) {
            replica.writeCheckpointsThrough(150);

            assertThat(readSegments(replica).segments())
                    .allSatisfy(segment -> assertThat(segment.extents().list()).hasSizeLessThan(30));
            replica.store.getVerifier().verifyChecksums();
        }
    }

    private StoreFixture createReplica(boolean hasChecksums) throws IOException {
        var replica = new StoreFixture(directory.resolve("replica-" + replicas.size()), EVENT_COUNT, hasChecksums);
        replicas.add(replica);
        replica.writeCheckpointsThrough(3);
        return replica;
    }

    private static void putMissedRecords(StoreFixture replica) throws IOException {
        replica.writeRecords(
                RecordExpiry.NONE,
                records ->
                        Arrays.stream(Missed.values()).forEach(missed -> putRecord(records, missed.key, missed.value)));
    }

    private static void assertHasMissedRecords(StoreFixture replica) throws IOException {
        for (Missed missed : Missed.values()) {
            assertThat(replica.store.readRecords(List.of(missed.key)))
                    .as(missed.name())
                    .containsExactly(missed.value);
        }
    }

    private static SegmentState readSegments(StoreFixture replica) throws IOException {
        return Manifest.readFrom(replica.getRoot(), 0).history().segments();
    }

    /** Changes the checksum of the last extent as a put would that the file lacks. All pages stay valid. */
    private static void countUnstoredRecord(StoreFixture replica) throws IOException {
        Manifest manifest = Manifest.readFrom(replica.getRoot(), 0);
        SegmentState segments = manifest.history().segments();
        var encoded = new ByteWriter();
        segments.write(encoded);
        byte[] content = encoded.toByteArray();
        long checksum = segments.segments().getLast().extents().list().getLast().checksum();
        content[Bytes.indexOf(content, new ByteWriter().writeLong(checksum).toByteArray())]++;
        replica.closeStorage();
        manifest.withHistory(manifest.history().withSegments(SegmentState.read(new ByteReader(content))))
                .writeTo(replica.getRoot(), UNLIMITED);
        replica.reopenStore();
    }

    /** Returns the messages of {@code input} with valid checksums, but without the record of {@code key} or with another value. */
    private static InputStream alterRecord(InputStream input, byte[] key, boolean isDropped) {
        var source = new TransferStream(input, OutputStream.nullOutputStream());
        return new InputStream() {
            private InputStream message = InputStream.nullInputStream();

            @Override
            public int read() throws IOException {
                byte[] target = new byte[1];
                return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (message.available() == 0) {
                    message = new ByteArrayInputStream(alterMessage(source.receiveMessage(), key, isDropped));
                }
                return message.read(target, offset, length);
            }
        };
    }

    /** Returns the framed message. */
    private static byte[] alterMessage(byte[] content, byte[] key, boolean isDropped) throws IOException {
        var original = new ByteArrayOutputStream();
        new TransferStream(InputStream.nullInputStream(), original).sendMessage(content);
        var records = new ByteWriter();
        var groups = new InlineGroups(records);
        boolean[] hasKey = {false};
        try {
            RecordMessage message = RecordMessage.receiveMessage(new TransferStream(
                    new ByteArrayInputStream(original.toByteArray()), OutputStream.nullOutputStream()));
            if (message != null) {
                InlineGroups.visitRecords(message.records(), (role, array, keyLength, valueLength) -> {
                    boolean isTarget = Arrays.equals(array, 0, keyLength, key, 0, key.length);
                    hasKey[0] |= isTarget;
                    array[keyLength + valueLength - 1] ^= (byte) (isTarget ? 2 : 0);
                    if (!isTarget || !isDropped) {
                        groups.addRecord(role, array, keyLength, valueLength);
                    }
                });
            }
        } catch (MalformedDataException _) {
            // It is a message of another kind.
        }
        if (!hasKey[0]) {
            return original.toByteArray();
        }
        groups.endGroup();
        var altered = new ByteArrayOutputStream();
        new RecordMessage(new ByteReader(records.getArray(), 0, records.getSize()))
                .sendMessage(new TransferStream(InputStream.nullInputStream(), altered), false);
        return altered.toByteArray();
    }
}
