package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** A {@link SegmentStore} with an index in memory, and a model of the records that it must return. */
final class SegmentFixture implements AutoCloseable {
    static final Pacer PACER = new Pacer(Long.MAX_VALUE);

    final Path directory;
    final Map<ByteBuffer, byte[]> expectedValues = new LinkedHashMap<>();
    SegmentStore store;
    long indexEntryCount;

    private final SegmentOptions options;
    private final SplittableRandom saltSource = new SplittableRandom(1);
    private final Map<Long, TreeSet<Long>> addressesByFingerprint = new ConcurrentHashMap<>();

    SegmentFixture(Path directory, SegmentOptions options) {
        this.directory = directory;
        this.options = options;
        store = new SegmentStore(directory, SegmentState.EMPTY, options, saltSource);
    }

    /** Ignores the low 4 bits of a feed key, as the real index does. */
    static long computeFingerprint(byte[] array, int offset, int length) {
        boolean isFeedKey = length > Long.BYTES && (array[offset] & 0xF) == 3;
        return isFeedKey
                ? Hashing.komihash5_0().hashBytesToLong(array, offset, length - 1) + (array[offset + length - 1] & 0xF0)
                : Hashing.komihash5_0().hashBytesToLong(array, offset, length);
    }

    static IndexEntrySink createSink(BiConsumer<Long, Long> entries) {
        return new IndexEntrySink() {
            @Override
            public long computeFingerprint(byte[] array, int offset, int length) {
                return SegmentFixture.computeFingerprint(array, offset, length);
            }

            @Override
            public void addEntry(long fingerprint, long address) {
                entries.accept(fingerprint, address);
            }
        };
    }

    static void addRecords(SegmentAppender appender, List<TestRecord> records) throws IOException {
        for (TestRecord record : records) {
            ByteWriter both = new ByteWriter()
                    .writeByte(-1)
                    .writeBytes(record.key())
                    .writeBytes(record.value())
                    .writeByte(-1);
            appender.addRecord(
                    both.getArray(),
                    1,
                    record.key().length,
                    both.getArray(),
                    1 + record.key().length,
                    record.value().length);
        }
    }

    void appendRecords(List<TestRecord> records) throws IOException {
        IndexEntrySink sink = createSink((fingerprint, address) -> {
            addressesByFingerprint
                    .computeIfAbsent(fingerprint, _ -> new TreeSet<>())
                    .add(address);
            indexEntryCount++;
        });
        try (SegmentAppender appender = store.beginAppend(1000, sink, PACER)) {
            addRecords(appender, records);
            commitState(appender.prepare());
        }
        records.forEach(record -> expectedValues.put(ByteBuffer.wrap(record.key()), record.value()));
    }

    /** Publishes {@code state} and deletes the other files. */
    void commitState(SegmentState state) throws IOException {
        store.publish(state);
        Directories.deleteChildrenExcept(directory, state.listFiles().keySet());
    }

    /** Opens the store again from the encoding of its published state. */
    void reopenStore() {
        ByteWriter manifest = new ByteWriter();
        store.getState().write(manifest);
        SegmentState state = SegmentState.read(new ByteReader(manifest.toByteArray()));
        assertThat(state).isEqualTo(store.getState());
        store.close();
        store = new SegmentStore(directory, state, options, saltSource);
    }

    byte[] findValue(byte[] key) throws IOException {
        for (long address : addressesByFingerprint
                .getOrDefault(computeFingerprint(key, 0, key.length), new TreeSet<>())
                .descendingSet()) {
            byte[] value = store.findValue(address, key);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** Looks up about {@code sampleCount} keys, because each takes a read past the page cache. */
    void assertValues(int sampleCount) throws IOException {
        List<Map.Entry<ByteBuffer, byte[]>> entries = List.copyOf(expectedValues.entrySet());
        for (int index = 0; index < entries.size(); index += Math.ceilDiv(entries.size(), sampleCount)) {
            Map.Entry<ByteBuffer, byte[]> entry = entries.get(index);
            byte[] key = entry.getKey().array();
            byte[] value = findValue(key);
            if (!Arrays.equals(value, entry.getValue())) {
                assertThat(value == null ? null : new TestRecord(key, value))
                        .isEqualTo(new TestRecord(key, entry.getValue()));
            }
        }
    }

    List<TestRecord> scanEvents(int streamId, long fromOffset) throws IOException {
        List<TestRecord> records = new ArrayList<>();
        store.scanEvents(streamId, fromOffset, Long.MIN_VALUE, collectInto(records));
        return records;
    }

    List<TestRecord> scanSegments() throws IOException {
        List<TestRecord> records = new ArrayList<>();
        for (Segment segment : store.getState().segments()) {
            store.scanSegment(segment.id(), collectInto(records), PACER);
        }
        return records;
    }

    List<TestRecord> listKeyEvents(int streamId, byte[] primaryKey) throws IOException {
        return listKeyEvents(streamId, primaryKey, Integer.MAX_VALUE);
    }

    /** Resumes the scan after every {@code maxReadCount} reads. */
    List<TestRecord> listKeyEvents(int streamId, byte[] primaryKey, int maxReadCount) throws IOException {
        List<TestRecord> records = new ArrayList<>();

        for (long endOffset = Long.MAX_VALUE; endOffset > 0; ) {
            endOffset = store.scanKeyEvents(
                    new StoredHistory.KeyRange(streamId, primaryKey, endOffset, Long.MIN_VALUE, maxReadCount),
                    collectInto(records),
                    new RecentBlock());
        }
        return records;
    }

    /** Returns the size of the files and of the state. */
    long countStoredBytes() {
        ByteWriter manifest = new ByteWriter();
        store.getState().write(manifest);
        return manifest.getSize()
                + store.getState().listFiles().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    @Override
    public void close() {
        store.close();
    }

    static RecordVisitor collectInto(List<TestRecord> records) {
        return (_, array, keyLength, valueLength) -> records.add(TestRecord.copyOf(array, keyLength, valueLength));
    }
}
