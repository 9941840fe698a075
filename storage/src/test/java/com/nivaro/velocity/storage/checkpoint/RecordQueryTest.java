package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.reconciliation.Candidates;
import com.nivaro.velocity.storage.reconciliation.RecordChunks;
import com.nivaro.velocity.storage.reconciliation.RecordQuery;
import com.nivaro.velocity.storage.reconciliation.SnapshotRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source has 20,000 bindings. The other replica has cut its checkpoints elsewhere, and lacks one. */
class RecordQueryTest {
    private static final int BINDING_COUNT = 20_000;
    private static final int MISSING_NUMBER = 12_345;

    private StoreFixture source;
    private RecordQuery query;

    @BeforeEach
    void storeBindings(@TempDir Path directory) throws IOException {
        source = new StoreFixture(directory.resolve("source"), 0);
        writeBindings(source, 3000, -1);
        try (var other = new StoreFixture(directory.resolve("other"), 0)) {
            writeBindings(other, 1700, MISSING_NUMBER);
            try (SnapshotRecords records = openRecords(other)) {
                query = new RecordQuery(false, 0, 1, RecordChunks.listHashes(records, RecordQuery.MAX_CHUNK_COUNT));
            }
        }
    }

    @AfterEach
    void closeSource() {
        source.close();
    }

    @Test
    void selectsOnlyTheRecordsNearAMissingOne() throws Exception {
        assertThat(requestKeys(query))
                .contains(ByteBuffer.wrap(createKey(MISSING_NUMBER)))
                .hasSizeLessThan(BINDING_COUNT / 10);
    }

    @Test
    void selectsTheSameRecordsInPartsAfterAnOverflow() throws Exception {
        assertThatExceptionOfType(Candidates.OverflowException.class)
                .isThrownBy(() -> requestRecords(query, new Candidates(1000)));

        List<ByteBuffer> keys = new ArrayList<>();
        for (RecordQuery half : query.splitQuery()) {
            for (RecordQuery quarter : half.splitQuery()) {
                List<ByteBuffer> part = requestKeys(quarter);
                assertThat(part).isNotEmpty();
                keys.addAll(part);
            }
        }
        assertThat(keys).containsExactlyInAnyOrderElementsOf(requestKeys(query));
        assertThat(source.findFiles("outgoing-.*")).isEmpty();
    }

    private List<ByteBuffer> requestKeys(RecordQuery selection) throws Exception {
        List<ByteBuffer> keys = new ArrayList<>();
        requestRecords(selection, (key, _) -> keys.add(ByteBuffer.wrap(key)));
        return keys;
    }

    private void requestRecords(RecordQuery selection, SnapshotRecords.Visitor visitor) throws Exception {
        RecordExchange.Origin origin = TransferPipe.runTransfer(
                source,
                (input, output) -> RecordExchange.requestRecords(
                        new TransferStream(input, output), new RecordExchange.Request(0, selection), visitor));
        assertThat(origin.checkpoint().point().index()).isEqualTo(source.getIndex());
    }

    private static void writeBindings(StoreFixture replica, int countPerCheckpoint, int omittedNumber)
            throws IOException {
        for (int start = 0; start < BINDING_COUNT; start += countPerCheckpoint) {
            IntStream numbers = IntStream.range(start, Math.min(BINDING_COUNT, start + countPerCheckpoint));
            replica.writeRecords(
                    RecordExpiry.NONE,
                    records -> numbers.filter(number -> number != omittedNumber)
                            .forEach(number -> TestRecords.putRecord(
                                    records, createKey(number), BindingRecord.encodeValue(0, new byte[32]))));
        }
    }

    private static byte[] createKey(int number) {
        byte[] text = TestRecords.packText("request-" + number);
        return RecordKeys.createBindingKey(text, 0, text.length);
    }

    private static SnapshotRecords openRecords(StoreFixture replica) throws IOException {
        Manifest manifest = Manifest.readFrom(replica.getRoot(), 0);
        Path store = new PartitionPaths(replica.getRoot()).getStore(manifest.storeNumber());
        return new SnapshotRecords(store, manifest.history().segments(), new Pacer(Long.MAX_VALUE));
    }
}
