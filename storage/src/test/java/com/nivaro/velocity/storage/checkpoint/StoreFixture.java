package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A store whose content follows from its log index. Checkpoint {@code i} adds {@code recordCount} records, overwrites
 * one shared record, and has a window segment that expires {@link #WINDOW_COUNT} checkpoints later.
 */
final class StoreFixture implements AutoCloseable {
    static final int WINDOW_COUNT = 3;
    private static final CheckpointOptions OPTIONS = new CheckpointOptions(8 << 20, 2, 1L << 40, 1L << 40);
    private static final byte[] SHARED_KEY = {1};

    private final Path directory;
    private final int recordCount;
    private CheckpointStorage storage;
    PartitionStore store;

    StoreFixture(Path directory, int recordCount) throws IOException {
        this.directory = directory;
        this.recordCount = recordCount;
        reopenStore();
    }

    static byte[] createKey(long index, int recordIndex) {
        return new ByteWriter().writeInt(recordIndex).writeLong(index).toByteArray();
    }

    static void flipByte(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 0x10);
        }
    }

    boolean mayContain(byte[] key) {
        return store.queryFilter(List.of(key))[0];
    }

    void reopenStore() throws IOException {
        closeStorage();
        storage = new CheckpointStorage(directory, OPTIONS);
        store = storage.openPartition(0);
    }

    Path getRoot() {
        return directory.resolve("partition-0");
    }

    List<Path> findFiles(String nameRegex) throws IOException {
        try (Stream<Path> paths = Files.walk(getRoot())) {
            return paths.filter(path -> path.getFileName().toString().matches(nameRegex))
                    .sorted()
                    .toList();
        }
    }

    long getIndex() {
        return store.getCheckpoint() == null ? 0 : store.getCheckpoint().point().index();
    }

    void writeCheckpointsThrough(long lastIndex) throws IOException {
        for (long index = getIndex() + 1; index <= lastIndex; index++) {
            writeCheckpoint(index);
        }
    }

    void writeCheckpoint(long index) throws IOException {
        writeCheckpoint(index, new IndexExpiry(index, null));
    }

    void writeCheckpoint(long index, RecordExpiry expiry) throws IOException {
        try (var records = new RecordGeneration(index)) {
            byte[] value = encodeIndex(index);
            for (int i = 0; i < recordCount; i++) {
                byte[] key = createKey(index, i);
                records.put(key, 0, key.length, value, 0, value.length);
            }
            records.put(SHARED_KEY, 0, 1, value, 0, value.length);
            var cut = new CheckpointCut(records, List.of(value), index + WINDOW_COUNT, index, () -> value, expiry);
            store.writeCheckpoint(new RecoveryPoint(index, index + 7, value), cut);
        }
    }

    /** Checks that the store holds everything through checkpoint {@code lastIndex} and nothing of the next. */
    void assertStateAt(long lastIndex) throws IOException {
        assertStateAt(1, lastIndex);
    }

    /** Also checks that the records of the checkpoints before {@code firstIndex} are absent. */
    void assertStateAt(long firstIndex, long lastIndex) throws IOException {
        StoredCheckpoint checkpoint = store.getCheckpoint();
        assertThat(checkpoint.point().index()).isEqualTo(lastIndex);
        assertThat(checkpoint.point().epoch()).isEqualTo(lastIndex + 7);
        assertThat(checkpoint.point().configuration()).isEqualTo(encodeIndex(lastIndex));
        assertThat(checkpoint.metadata()).isEqualTo(encodeIndex(lastIndex));
        assertThat(store.readRecords(List.of(SHARED_KEY))).containsExactly(encodeIndex(lastIndex));
        for (long index = 1; index <= lastIndex + 1; index++) {
            List<byte[]> keys = new ArrayList<>();
            for (int i = 0; i < recordCount; i += 1 + recordCount / 500) {
                keys.add(createKey(index, i));
            }
            for (byte[] value : store.readRecords(keys)) {
                assertArrayEquals(index >= firstIndex && index <= lastIndex ? encodeIndex(index) : null, value);
            }
        }
        List<byte[]> chunks = new ArrayList<>();
        store.replayWindowChunks(chunks::add);
        assertThat(chunks)
                .containsExactlyElementsOf(LongStream.rangeClosed(Math.max(1, lastIndex - WINDOW_COUNT + 1), lastIndex)
                        .mapToObj(StoreFixture::encodeIndex)
                        .toList());
    }

    @Override
    public void close() {
        closeStorage();
    }

    void closeStorage() {
        if (storage != null) {
            storage.close();
        }
    }

    private static byte[] encodeIndex(long index) {
        return new ByteWriter().writeLong(index).toByteArray();
    }
}
