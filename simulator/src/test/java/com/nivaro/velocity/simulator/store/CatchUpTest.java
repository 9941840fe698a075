package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.history.HistoryOptions;
import com.nivaro.velocity.storage.history.segment.SegmentOptions;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * Replicas that take their checkpoints at different entries of one log, and catch up from each other through connections
 * that break. {@code -Dstore.seeds} runs more seeds.
 */
class CatchUpTest {
    private static final int SEED_COUNT = Integer.getInteger("store.seeds", 6);
    private static final ReceiveOptions ONE_LOG = new ReceiveOptions(0, (_, _) -> true, true);
    private static final int ROUND_COUNT = 6;
    private static final int CARD_COUNT = 500;

    private record Put(byte[] key, byte[] value, boolean isFirstVersion) {}

    private final List<Put> log = new ArrayList<>();
    private final List<Integer> eventIndexes = new ArrayList<>();
    private final Map<ByteBuffer, Put> eventsByKey = new HashMap<>();
    private SplittableRandom random;
    private int resumedCatchUpCount;

    @Test
    void hasEveryRecordOfTheLogAfterInterruptionsAndChangesOfTheSender() throws IOException {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                runSeed(seed);
            } catch (AssertionError | IOException | RuntimeException failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
        assertThat(resumedCatchUpCount).isGreaterThan(SEED_COUNT);
    }

    private void runSeed(long seed) throws IOException {
        random = new SplittableRandom(seed);
        log.clear();
        eventIndexes.clear();
        eventsByKey.clear();
        // Only a large segment is sent in several messages, which can end between an update and earlier events.
        int segmentPages = seed % 2 == 0 ? 1000 : 20;
        int roundPutCount = seed % 2 == 0 ? 15_000 : 3000;
        var history = new HistoryOptions(new SegmentOptions(segmentPages, 1 << 24, 64), 1 << 25, 200);
        var options = new CheckpointOptions(1, history, Long.MAX_VALUE, Long.MAX_VALUE);
        List<Replica> replicas = List.of(new Replica(options), new Replica(options), new Replica(options));
        try {
            extendLog(3 * roundPutCount);
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<Replica> senders = new ArrayList<>(replicas);
                Replica receiver = senders.remove(random.nextInt(senders.size()));
                if (random.nextInt(4) == 0) {
                    receiver.loseDisk();
                } else {
                    receiver.applyLog();
                }
                extendLog(roundPutCount);
                catchUp(receiver, senders, roundPutCount);
                receiver.checkRecords();
            }
        } finally {
            replicas.forEach(replica -> replica.opened.close());
        }
    }

    private void catchUp(Replica receiver, List<Replica> senders, int roundPutCount) throws IOException {
        long maxByteCount = (CheckpointLog.getIndex(receiver.getStore()) == 0 ? 200L : 40L) * roundPutCount;
        for (; ; maxByteCount += maxByteCount / 4) {
            Replica sender = senders.get(random.nextInt(senders.size()));
            extendLog(random.nextInt(100));
            sender.applyLog();
            boolean hasProgress = Files.exists(receiver.fileSystem.getPath("/state/partition-0/catch-up/progress"));
            try {
                assertThat(receiver.opened.receiveCheckpoint(sender.opened, ONE_LOG, random.nextLong(maxByteCount)))
                        .isNotNull();
                resumedCatchUpCount += hasProgress ? 1 : 0;
                return;
            } catch (IOException brokenConnection) {
                assertThat(brokenConnection).isInstanceOf(EOFException.class);
                if (random.nextBoolean()) {
                    receiver.losePower();
                }
            }
        }
    }

    private void extendLog(int putCount) {
        for (int count = 0; count < putCount; count++) {
            log.add(createPut());
        }
    }

    private Put createPut() {
        int kind = random.nextInt(100);
        byte[] number = new ByteWriter()
                .writeVarLong(0)
                .writeSignedVarLong(random.nextLong())
                .toByteArray();
        byte[] name = packText("name-" + random.nextInt(CARD_COUNT));
        if (kind < 5) {
            return new Put(RecordKeys.createBindingKey(name, 0, name.length), number, false);
        }
        if (kind < 15) {
            return new Put(
                    RecordKeys.createStateKey(0, name, 0, name.length), KeyStateRecord.encodeValue(number), false);
        }
        byte[] key = null;
        if (kind < 30 && !eventIndexes.isEmpty()) {
            int maxAge = random.nextBoolean() ? Math.min(20, eventIndexes.size()) : eventIndexes.size();
            key = log.get(eventIndexes.get(eventIndexes.size() - 1 - random.nextInt(maxAge))).key;
            // The rest reuse the id of that event.
            if (random.nextInt(200) > 0) {
                EventRecord event = EventRecord.decode(eventsByKey.get(ByteBuffer.wrap(key)).value);
                return new Put(key, event.withMutableFields(number).array(), false);
            }
        }
        if (key == null) {
            byte[] identity = new ByteWriter()
                    .writeBytes(packText(new UUID(random.nextLong(), random.nextLong()).toString()))
                    .writeBytes(name)
                    .toByteArray();
            key = RecordKeys.createEventKey(0, identity, 0, identity.length);
        }
        // The flags, the time, the epoch and the offset precede the fields.
        var value = new ByteWriter().writeByte(1).writeVarLong(1).writeVarLong(1);
        var put = new Put(
                key, value.writeVarLong(log.size() + 1).writeBytes(number).toByteArray(), true);
        eventIndexes.add(log.size());
        eventsByKey.put(ByteBuffer.wrap(key), put);
        return put;
    }

    private static byte[] packText(String text) {
        var writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }

    private final class Replica {
        private final CheckpointOptions options;
        private SimulatedFileSystem fileSystem;
        private SimulatedStore opened;

        Replica(CheckpointOptions options) throws IOException {
            this.options = options;
            fileSystem = new SimulatedFileSystem(random.split());
            openStore();
        }

        private void openStore() throws IOException {
            opened = SimulatedStore.openStore(fileSystem, options, 0, random);
            opened.store().enableChecksums();
        }

        PartitionStore getStore() {
            return opened.store();
        }

        void losePower() throws IOException {
            opened.close();
            fileSystem.losePower();
            fileSystem.restartProcess();
            openStore();
        }

        void loseDisk() throws IOException {
            opened.close();
            fileSystem = new SimulatedFileSystem(random.split());
            openStore();
        }

        /** The log index of a put is its index in {@link #log} plus 1. */
        void applyLog() throws IOException {
            for (int start; (start = CheckpointLog.getIndex(getStore())) < log.size(); ) {
                int end = Math.min(log.size(), start + 1 + random.nextInt(8000));
                try (var records = new RecordGeneration(end)) {
                    log.subList(start, end)
                            .forEach(put -> records.put(put.key, 0, put.key.length, put.value, 0, put.value.length));
                    getStore()
                            .writeCheckpoint(
                                    new RecoveryPoint(end, 1, new byte[0]),
                                    new CheckpointCut(records, List.of(), 0, end, () -> new byte[1]));
                }
                while (random.nextInt(4) > 0 && getStore().tryRunMaintenance()) {}
            }
        }

        void checkRecords() throws IOException {
            List<Put> puts = log.subList(0, CheckpointLog.getIndex(getStore()));
            // Only a key with several versions can have a wrong one, and the scan finds the other events.
            Map<ByteBuffer, Put> expectedByKey = new LinkedHashMap<>();
            for (Put put : puts) {
                if (!put.isFirstVersion
                        || expectedByKey.containsKey(ByteBuffer.wrap(put.key))
                        || random.nextInt(50) == 0) {
                    expectedByKey.put(ByteBuffer.wrap(put.key), put);
                }
            }
            puts.forEach(put -> expectedByKey.replace(ByteBuffer.wrap(put.key), put));
            for (Put put : expectedByKey.values()) {
                assertThat(getStore().readRecords(List.of(put.key)).getFirst()).isEqualTo(put.value);
            }
            Iterator<Put> expectedEvents =
                    puts.stream().filter(Put::isFirstVersion).iterator();
            getStore().scanRecords(new RecordScan() {
                @Override
                public int getStreamId() {
                    return 0;
                }

                @Override
                public long getStartOffset() {
                    return 0;
                }

                @Override
                public long getCutoff() {
                    return 0;
                }

                @Override
                public boolean visitRecord(byte[] key, byte[] value) {
                    Put expected = expectedEvents.next();
                    assertThat(Arrays.equals(key, expected.key) && Arrays.equals(value, expected.value))
                            .isTrue();
                    return true;
                }
            });
            assertThat(expectedEvents).isExhausted();
            getStore().getVerifier().verifyChecksums();
        }
    }
}
