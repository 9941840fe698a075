package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordPurge;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.history.index.FilterCache;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A store whose content follows from its log index. Checkpoint {@code i} adds {@code recordCount} records, overwrites
 * one shared record, and has a window segment that expires {@link #WINDOW_COUNT} checkpoints later.
 */
final class StoreFixture implements AutoCloseable {
    static final int WINDOW_COUNT = 3;
    private static final CheckpointOptions OPTIONS = CheckpointOptions.createUnpaced(1);
    private static final byte[] SHARED_KEY = TestRecords.createStateKey("shared");

    private final Path directory;
    private final int recordCount;
    private final boolean hasChecksums;
    private long filterBudgetBytes = 1 << 30;
    private CheckpointStorage storage;
    PartitionStore store;

    StoreFixture(Path directory, int recordCount) throws IOException {
        this(directory, recordCount, true);
    }

    /** Without {@code hasChecksums}, the store is one below feature level 4. */
    StoreFixture(Path directory, int recordCount, boolean hasChecksums) throws IOException {
        this.hasChecksums = hasChecksums;
        this.directory = directory;
        this.recordCount = recordCount;
        reopenStore();
    }

    static byte[] createKey(long index, int recordIndex) {
        return TestRecords.createEventKey(0, new UUID(index, recordIndex * 0x9E3779B97F4A7C15L).toString());
    }

    /** Passes the records of checkpoint {@code index} to {@code sink}, in log order. */
    static void createRecords(long index, int recordCount, BiConsumer<byte[], byte[]> sink) {
        for (int i = 0; i < recordCount; i++) {
            sink.accept(createKey(index, i), createValue(index, i));
        }
        sink.accept(SHARED_KEY, TestRecords.createStateValue(index));
    }

    /** Returns a process that runs {@code mainClass} with {@code directory} as its argument and temporary directory. */
    static ProcessBuilder createProcess(Class<?> mainClass, Path directory) {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
    }

    private static byte[] createValue(long index, int recordIndex) {
        return TestRecords.createEventValue(index, (index << 24) + recordIndex);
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
        storage.getFilterCache().setBudgetBytes(filterBudgetBytes);
        store = storage.openPartition(0);
        if (hasChecksums) {
            store.enableChecksums();
        }
    }

    void loadFilters(long budgetBytes) throws IOException {
        filterBudgetBytes = budgetBytes;
        storage.getFilterCache().setBudgetBytes(budgetBytes);
        while (storage.tryLoadFilterPlanes()) {}
    }

    /** Reads the window segments, as the start of a node does, and returns false if the store is damaged. */
    boolean tryReplayWindows() throws IOException {
        try {
            store.replayWindowChunks(_ -> {});
            return true;
        } catch (DamagedStoreException damage) {
            return false;
        }
    }

    void reopenQuarantinedStore() throws IOException {
        store = storage.reopenQuarantinedStore(0);
    }

    void runMaintenance() throws IOException {
        while (store.tryRunMaintenance()) {}
    }

    CheckpointStorage getStorage() {
        return storage;
    }

    FilterCache getFilterCache() {
        return storage.getFilterCache();
    }

    long getCounter(String name) {
        Map<String, Long> counters = new HashMap<>();
        storage.addCounters(counters);
        return counters.getOrDefault(name, 0L);
    }

    /** Returns the offsets that a scan of stream 0 visits. */
    List<Long> scanOffsets(long startOffset, long cutoff) throws IOException {
        List<Long> offsets = new ArrayList<>();
        scanEvents(
                startOffset,
                cutoff,
                value -> offsets.add(EventRecord.decode(value).offset()));
        return offsets;
    }

    void scanEvents(long startOffset, long cutoff, Consumer<byte[]> valueConsumer) throws IOException {
        store.scanRecords(new RecordScan() {
            @Override
            public int getStreamId() {
                return 0;
            }

            @Override
            public long getStartOffset() {
                return startOffset;
            }

            @Override
            public long getCutoff() {
                return cutoff;
            }

            @Override
            public boolean visitRecord(byte[] key, byte[] value) {
                valueConsumer.accept(value);
                return true;
            }
        });
    }

    Path getRoot() {
        return directory.resolve("partition-0");
    }

    List<Path> findFiles(String nameRegex) throws IOException {
        return findFiles(getRoot(), nameRegex);
    }

    static List<Path> findFiles(Path root, String nameRegex) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.getFileName().toString().matches(nameRegex))
                    .sorted()
                    .toList();
        }
    }

    Path findLargestFile(String nameRegex) throws IOException {
        return Collections.max(
                findFiles(nameRegex),
                Comparator.comparingLong(path -> path.toFile().length()));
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
        writeCut(
                index,
                RecordExpiry.NONE,
                records ->
                        createRecords(index, recordCount, (key, value) -> TestRecords.putRecord(records, key, value)));
    }

    /** Writes the next checkpoint, whose events start a new segment. */
    void writeSealedCheckpoint() throws IOException {
        long index = getIndex() + 1;
        var expiry = new RecordExpiry(index, 0, 0, List.of(new RecordExpiry.Stream(1, Long.MIN_VALUE)));
        writeRecords(
                expiry,
                records ->
                        createRecords(index, recordCount, (key, value) -> TestRecords.putRecord(records, key, value)));
    }

    /** Writes the next checkpoint with the records that {@code source} puts. */
    void writeRecords(RecordExpiry expiry, Consumer<RecordGeneration> source) throws IOException {
        writeCut(getIndex() + 1, expiry, source);
    }

    /** Erases primary keys of stream 0, and writes empty checkpoints until a purge has removed them. */
    void purgeKeys(List<String> names) throws IOException {
        long offset = getIndex() + 1;
        List<Tombstones.Entry> entries = new ArrayList<>();
        for (String name : names) {
            var key = new ByteWriter();
            PackedText.write(key, name);
            entries.add(new Tombstones.Entry(Tombstone.create(0, key.getArray(), 0, key.getSize()), offset, 0));
        }
        var purge = new RecordPurge(new Tombstones(entries), offset, offset);
        // A purge with the start time 0 delays no later one.
        var expiry = new RecordExpiry(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of(), Set.of(), true, purge);
        while (Manifest.readFrom(getRoot(), 0).purge().purgedOffset() < offset) {
            writeRecords(expiry, _ -> {});
            runMaintenance();
        }
    }

    private void writeCut(long index, RecordExpiry expiry, Consumer<RecordGeneration> source) throws IOException {
        try (var records = new RecordGeneration(index)) {
            source.accept(records);
            byte[] value = encodeIndex(index);
            var cut = new CheckpointCut(records, List.of(value), index + WINDOW_COUNT, index, () -> value, expiry);
            store.writeCheckpoint(new RecoveryPoint(index, index + 7, value), cut);
        }
    }

    /** Checks that the store holds everything through checkpoint {@code lastIndex} and nothing of the next. */
    void assertStateAt(long lastIndex) throws IOException {
        StoredCheckpoint checkpoint = store.getCheckpoint();
        assertThat(checkpoint.point().index()).isEqualTo(lastIndex);
        assertThat(checkpoint.point().epoch()).isEqualTo(lastIndex + 7);
        assertThat(checkpoint.point().configuration()).isEqualTo(encodeIndex(lastIndex));
        assertThat(checkpoint.metadata()).isEqualTo(encodeIndex(lastIndex));
        assertThat(store.readRecords(List.of(SHARED_KEY))).containsExactly(TestRecords.createStateValue(lastIndex));
        for (long index = 1; index <= lastIndex + 1; index++) {
            for (int i = 0; i < recordCount; i += 1 + recordCount / 100) {
                assertArrayEquals(
                        index <= lastIndex ? createValue(index, i) : null,
                        store.readRecords(List.of(createKey(index, i))).getFirst());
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

    static byte[] encodeIndex(long index) {
        return new ByteWriter().writeLong(index).toByteArray();
    }
}
