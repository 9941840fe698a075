package com.nivaro.velocity.storage.checkpoint;

import static com.nivaro.velocity.storage.checkpoint.TestRecords.createEventKey;
import static com.nivaro.velocity.storage.checkpoint.TestRecords.createEventValue;
import static com.nivaro.velocity.storage.checkpoint.TestRecords.createStateKey;
import static com.nivaro.velocity.storage.checkpoint.TestRecords.createStateValue;
import static com.nivaro.velocity.storage.checkpoint.TestRecords.putRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Catch-ups by records from a sender whose segments a purge, an earlier catch-up or its own outbox has shaped. */
class CatchUpCompletenessTest {
    private static final int EVENT_COUNT = 20_000;

    private final List<StoreFixture> replicas = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void closeReplicas() {
        replicas.forEach(StoreFixture::close);
    }

    @Test
    void hasAllKeyStateAfterTwoPurgesOfTheSender() throws Exception {
        StoreFixture sender = createReplica();
        List<StoreFixture> receivers = new ArrayList<>();
        int keyCount = 0;
        for (int round = 0; round < 8; round++) {
            StoreFixture receiver = createReplica();
            TransferPipe.copyFiles(sender, receiver);
            receivers.add(receiver);
            List<String> names = listCardNames(keyCount, keyCount += 450);
            sender.writeRecords(
                    RecordExpiry.NONE,
                    records -> names.forEach(name -> putRecord(records, createStateKey(name), createValue(name))));
        }
        List<String> names = listCardNames(0, keyCount);
        sender.purgeKeys(selectEvery(names, 3, 0));
        sender.purgeKeys(selectEvery(names, 3, 1));

        for (StoreFixture receiver : receivers) {
            TransferPipe.catchUpByRecords(sender, receiver);

            for (String name : selectEvery(names, 3, 2)) {
                assertThat(receiver.store.readRecords(List.of(createStateKey(name))))
                        .as(name)
                        .containsExactly(createValue(name));
            }
        }
    }

    @Test
    void hasAllUpdatesFromASenderThatMissedTheNewestEvent() throws Exception {
        StoreFixture first = createReplica();
        StoreFixture second = createReplica();
        StoreFixture third = createReplica();
        first.writeRecords(RecordExpiry.NONE, records -> {
            putRecord(records, createEventKey(0, "kept"), createEventValue(2, 2L << 24));
            putRecord(records, createEventKey(0, "erased"), createEventValue(2, (2L << 24) + 10));
        });
        first.purgeKeys(List.of(TestRecords.getCardName("erased")));
        TransferPipe.copyFiles(first, second);
        TransferPipe.catchUpByRecords(first, third);

        List<byte[]> updatedKeys = IntStream.range(0, 2000)
                .mapToObj(index -> StoreFixture.createKey(1, index))
                .toList();
        byte[] update = createEventValue(3, 1L << 24);
        third.writeRecords(RecordExpiry.NONE, records -> updatedKeys.forEach(key -> putRecord(records, key, update)));
        TransferPipe.catchUpByRecords(third, second);

        assertThat(second.store.readRecords(updatedKeys))
                .allSatisfy(value -> assertThat(value).isEqualTo(update));
    }

    @Test
    void replacesItsSpilledDeltasByThoseOfTheSender() throws Exception {
        StoreFixture sender = createReplica();
        StoreFixture receiver = createReplica();
        for (int block = 0; block < 3; block++) {
            spillBlock(sender, 0, block);
            spillBlock(receiver, 1, block);
        }
        spillBlock(sender, 0, 3);

        TransferPipe.catchUpByRecords(sender, receiver);

        for (int block = 0; block < 3; block++) {
            assertThat(receiver.store.readRecords(
                            List.of(OutboxRecord.createKey(0, block), OutboxRecord.createKey(1, block))))
                    .containsExactly(createBlock(block), null);
        }
    }

    @Test
    void offersNoRecordsToAReceiverThatCannotProveThem() throws Exception {
        StoreFixture sender = createReplica();
        // The request of release 0.4.0 for the records after log index 1.
        var request = new ByteWriter().writeByte(3).writeVarLong(0).writeBoolean(true);
        request.writeVarLong(1).writeVarLong(0).writeBoolean(true).writeLong(0).writeBoolean(false);

        TailOffer offer = TransferPipe.runTransfer(sender, (input, output) -> {
            var stream = new TransferStream(input, output);
            stream.sendMessage(request.toByteArray());
            stream.receiveMessage();
            return TailOffer.receiveOffer(stream);
        });

        assertThat(offer).isNull();
    }

    private StoreFixture createReplica() throws IOException {
        var replica = new StoreFixture(directory.resolve("replica-" + replicas.size()), EVENT_COUNT);
        replicas.add(replica);
        replica.writeCheckpointsThrough(1);
        return replica;
    }

    private static void spillBlock(StoreFixture replica, int destination, int block) throws IOException {
        replica.writeRecords(
                RecordExpiry.NONE,
                records -> putRecord(records, OutboxRecord.createKey(destination, block), createBlock(block)));
    }

    private static byte[] createBlock(int block) {
        return OutboxRecord.writeHeader(block + 1, new ByteWriter())
                .writeBytes(new byte[8000])
                .toByteArray();
    }

    private static byte[] createValue(String name) {
        return createStateValue(name.hashCode() * 0x9E3779B97F4A7C15L);
    }

    private static List<String> listCardNames(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> "account-" + index)
                .toList();
    }

    private static List<String> selectEvery(List<String> names, int step, int remainder) {
        return IntStream.range(0, names.size())
                .filter(index -> index % step == remainder)
                .mapToObj(names::get)
                .toList();
    }
}
