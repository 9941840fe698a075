package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordPurge;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Random checkpoints, numbered from 1, and what a store must answer at each. A checkpoint's log time is its index in hours. */
final class CheckpointLog {
    private static final long HOUR = 3_600_000;
    private static final int WINDOW_COUNT = 3;
    private static final int NEVER = Integer.MAX_VALUE;

    /** The version of a record that checkpoint {@code index} puts. From {@code expiryIndex} on, it may be absent. */
    private record Put(int index, byte[] key, byte[] value, int expiryIndex) {}

    private record Cut(List<Put> puts, List<byte[]> windowChunks, byte[] metadata, RecordPurge purge) {}

    private final SplittableRandom random;
    private final int retentionHours;
    private final int cardCount;
    private final List<Cut> cuts = new ArrayList<>();
    private final Map<ByteBuffer, List<Put>> versionsByKey = new LinkedHashMap<>();
    /** The first versions of the events. Stream 0 has a retention, and stream 1 has none. */
    private final List<List<Put>> eventsByStream = List.of(new ArrayList<>(), new ArrayList<>());

    private long offset;

    private final boolean erasesKeys;
    private Tombstones tombstones = Tombstones.EMPTY;

    /** The cards that have been erased in both streams. */
    private final Map<String, Long> erasureOffsetsByCard = new LinkedHashMap<>();

    CheckpointLog(SplittableRandom random) {
        this(random, false);
    }

    CheckpointLog(SplittableRandom random, boolean erasesKeys) {
        this.erasesKeys = erasesKeys;
        this.random = random;
        retentionHours = random.nextInt(2, 40);
        cardCount = 1 << random.nextInt(2, 12);
    }

    static int getIndex(PartitionStore store) {
        return store.getCheckpoint() == null
                ? 0
                : (int) store.getCheckpoint().point().index();
    }

    void writeCheckpoint(PartitionStore store, int index) throws IOException {
        if (index > cuts.size()) {
            cuts.add(createCut(index));
        }
        Cut cut = cuts.get(index - 1);
        var retention = new RecordExpiry.Stream(retentionHours * HOUR, (index - retentionHours) * HOUR);
        var expiry =
                new RecordExpiry(index * HOUR, 0, index - WINDOW_COUNT, List.of(retention), Set.of(), true, cut.purge);
        try (var records = new RecordGeneration(index)) {
            cut.puts.forEach(put -> records.put(put.key, 0, put.key.length, put.value, 0, put.value.length));
            store.writeCheckpoint(
                    new RecoveryPoint(index, 1, new byte[0]),
                    new CheckpointCut(records, cut.windowChunks, index + WINDOW_COUNT, index, cut::metadata, expiry));
        }
    }

    /** Checks the answers for {@code keyShare} of all keys, those of later checkpoints included, and all scans. */
    void checkStore(PartitionStore store, double keyShare) throws IOException {
        int index = getIndex(store);
        if (index > 0) {
            assertThat(store.getCheckpoint().metadata()).isEqualTo(cuts.get(index - 1).metadata);
        }
        for (List<Put> versions : versionsByKey.values()) {
            if (random.nextDouble() < keyShare) {
                checkRecord(store, index, versions);
            }
        }
        checkScan(store, index, 0);
        checkScan(store, index, 1);
        if (erasesKeys) {
            checkListing(store, index, createCard());
        }
        List<byte[]> chunks = new ArrayList<>();
        store.replayWindowChunks(chunks::add);
        assertThat(chunks)
                .containsExactlyElementsOf(cuts.subList(Math.max(0, index - WINDOW_COUNT), index).stream()
                        .flatMap(cut -> cut.windowChunks.stream())
                        .toList());
    }

    private void checkRecord(PartitionStore store, int index, List<Put> versions) throws IOException {
        List<byte[]> keys = List.of(versions.getFirst().key);
        List<Put> stored = versions.stream().filter(put -> put.index <= index).toList();
        boolean isRetained =
                !stored.isEmpty() && index < stored.getLast().expiryIndex && !isErased(keys.getFirst(), index);
        if (isRetained && !store.queryFilter(keys)[0]) {
            throw new AssertionError("the filter denies key=" + HexFormat.of().formatHex(keys.getFirst()));
        }
        byte[] value = store.readRecords(keys).getFirst();
        if (value != null && isCovered(keys.getFirst(), store.getPurge().getPurgedOffset())) {
            throw new AssertionError("a purge has left key=" + HexFormat.of().formatHex(keys.getFirst()));
        }
        if (isRetained
                ? !Arrays.equals(value, stored.getLast().value)
                : value != null && stored.stream().noneMatch(put -> Arrays.equals(value, put.value))) {
            throw new AssertionError("at index=%s, key=%s has value=%s; it was put at %s"
                    .formatted(
                            index,
                            HexFormat.of().formatHex(keys.getFirst()),
                            value == null ? null : HexFormat.of().formatHex(value),
                            versions.stream().map(Put::index).toList()));
        }
    }

    private void checkScan(PartitionStore store, int index, int streamId) throws IOException {
        long cutoff = streamId == 0 ? (index - retentionHours) * HOUR : Long.MIN_VALUE;
        List<ByteBuffer> actual = new ArrayList<>();
        store.scanRecords(new RecordScan() {
            @Override
            public int getStreamId() {
                return streamId;
            }

            @Override
            public long getStartOffset() {
                return 0;
            }

            @Override
            public long getCutoff() {
                return cutoff;
            }

            @Override
            public boolean visitRecord(byte[] key, byte[] value) {
                if (EventRecord.decode(value).time() > cutoff && !isErased(key, index)) {
                    actual.addAll(List.of(ByteBuffer.wrap(key), ByteBuffer.wrap(value)));
                }
                return true;
            }
        });
        assertThat(actual)
                .as("scan of streamId=%s at index=%s", streamId, index)
                .isEqualTo(eventsByStream.get(streamId).stream()
                        .filter(put -> put.index <= index && index < put.expiryIndex && !isErased(put.key, index))
                        .flatMap(put -> Stream.of(put.key, put.value).map(ByteBuffer::wrap))
                        .toList());
    }

    /** Lists the events of stream 1 in pages of few reads. */
    private void checkListing(PartitionStore store, int index, String card) throws IOException {
        byte[] primaryKey = packTexts(card);
        List<ByteBuffer> actual = new ArrayList<>();
        store.queryHistory(history -> {
            for (long endOffset = Long.MAX_VALUE; endOffset > 0; ) {
                endOffset = history.scanKeyEvents(
                        new StoredHistory.KeyRange(1, primaryKey, endOffset, Long.MIN_VALUE, 3),
                        (key, _) -> actual.add(ByteBuffer.wrap(key)));
            }
        });
        if (!erasureOffsetsByCard.containsKey(card)) {
            assertThat(actual.reversed())
                    .as("listing of card=%s at index=%s", card, index)
                    .isEqualTo(eventsByStream.get(1).stream()
                            .filter(put -> put.index <= index
                                    && Arrays.equals(
                                            put.key,
                                            put.key.length - primaryKey.length,
                                            put.key.length,
                                            primaryKey,
                                            0,
                                            primaryKey.length))
                            .map(put -> ByteBuffer.wrap(put.key))
                            .toList());
        }
    }

    /** Returns the offset of the last erasure up to the checkpoint with {@code index}. */
    long getErasureOffset(int index) {
        return index == 0 ? 0 : cuts.get(index - 1).purge.settledOffset();
    }

    /** Returns the cards that were erased up to {@code lastOffset}. */
    List<String> listErasedCards(long lastOffset) {
        return erasureOffsetsByCard.entrySet().stream()
                .filter(entry -> entry.getValue() <= lastOffset)
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isErased(byte[] key, int index) {
        return index > 0 && cuts.get(index - 1).purge.tombstones().coversRecord(key, key);
    }

    private boolean isCovered(byte[] key, long lastOffset) {
        return tombstones.coversRecord(key, key)
                && new RecordPurge(tombstones, 0, 0)
                        .selectTombstones(lastOffset)
                        .coversRecord(key, key);
    }

    private void eraseCard(String card, int index) {
        byte[] key = packTexts(card);
        if (!erasureOffsetsByCard.containsKey(card)) {
            for (int streamId = 0; streamId < eventsByStream.size(); streamId++) {
                tombstones = tombstones.withEntry(
                        new Tombstones.Entry(Tombstone.create(streamId, key, 0, key.length), ++offset, index * HOUR));
            }
            erasureOffsetsByCard.put(card, offset);
        }
    }

    private String createCard() {
        return "card-" + new UUID(0, random.nextInt(cardCount) * 0x9E3779B97F4A7C15L);
    }

    private Cut createCut(int index) {
        List<Put> puts = new ArrayList<>();
        for (int count = random.nextInt(random.nextInt(8) == 0 ? 600 : 40); count > 0; count--) {
            Put put = createPut(index);
            if (tombstones.coversRecord(put.key, put.value)) {
                eventsByStream.forEach(events -> events.remove(put));
                continue;
            }
            puts.add(put);
            versionsByKey
                    .computeIfAbsent(ByteBuffer.wrap(put.key), _ -> new ArrayList<>())
                    .add(put);
        }
        List<byte[]> chunks = random.nextInt(4) == 0 ? List.of() : List.of(createBytes(3000), createBytes(3000));
        for (int count = erasesKeys && random.nextInt(3) == 0 ? 1 + cardCount / 64 : 0; count > 0; count--) {
            eraseCard(createCard(), index);
        }
        long lastOffset =
                tombstones.isEmpty() ? 0 : tombstones.listEntries().getLast().offset();
        return new Cut(puts, chunks, createBytes(2000), new RecordPurge(tombstones, lastOffset, offset));
    }

    private Put createPut(int index) {
        offset++;
        int streamId = random.nextInt(2);
        List<Put> events = eventsByStream.get(streamId);
        int kind = random.nextInt(100);
        if (kind < 1) {
            byte[] value = OutboxRecord.writeHeader(index, new ByteWriter())
                    .writeBytes(createBytes(20_000))
                    .toByteArray();
            return new Put(index, OutboxRecord.createKey(1, offset), value, index + WINDOW_COUNT);
        }
        if (kind < 10) {
            byte[] name = packTexts("decision-" + offset);
            return new Put(index, RecordKeys.createBindingKey(name, 0, name.length), createBytes(200), NEVER);
        }
        byte[] number = new ByteWriter()
                .writeVarLong(0)
                .writeSignedVarLong(random.nextLong())
                .toByteArray();
        String card = createCard();
        if (kind < 35) {
            byte[] name = packTexts(card);
            return new Put(
                    index,
                    RecordKeys.createStateKey(0, name, 0, name.length),
                    KeyStateRecord.encodeValue(number),
                    NEVER);
        }
        Put target = kind < 45 && !events.isEmpty() ? events.get(random.nextInt(events.size())) : null;
        if (target != null && index < target.expiryIndex) {
            byte[] value =
                    EventRecord.decode(target.value).withMutableFields(number).array();
            return new Put(index, target.key, value, target.expiryIndex);
        }
        byte[] identity = packTexts(new UUID(random.nextLong(), random.nextLong()).toString(), card);
        // The flags, the time, the epoch and the offset precede the fields.
        var value = new ByteWriter()
                .writeByte(1)
                .writeVarLong(index * HOUR)
                .writeVarLong(1)
                .writeVarLong(offset);
        events.add(new Put(
                index,
                RecordKeys.createEventKey(streamId, identity, 0, identity.length),
                value.writeBytes(number).toByteArray(),
                streamId == 0 ? index + retentionHours : NEVER));
        return events.getLast();
    }

    private byte[] createBytes(int maxLength) {
        byte[] bytes = new byte[1 + random.nextInt(maxLength)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] packTexts(String... texts) {
        var writer = new ByteWriter();
        Arrays.stream(texts).forEach(text -> PackedText.write(writer, text));
        return writer.toByteArray();
    }
}
