package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads the input as a {@link SegmentState}, whose incomplete blocks reach the decoders of rows and dictionaries. */
public final class SegmentStateTarget implements FuzzTarget {
    private static final int MAX_VISIT_COUNT = 20;
    private static final int MAX_SEGMENT_COUNT = 8;

    private final Path directory;

    public SegmentStateTarget(Path directory) {
        this.directory = directory;
    }

    @Override
    public List<byte[]> createSeeds() throws IOException {
        List<byte[]> seeds = new ArrayList<>();
        for (byte[] records : SegmentRecordTarget.createRecordSeeds()) {
            try (SegmentStore store = SegmentRecordTarget.openStore(directory, SegmentState.EMPTY)) {
                SegmentRecordTarget.appendRecords(store, records);
                ByteWriter seed = new ByteWriter();
                store.getState().write(seed);
                seeds.add(seed.toByteArray());
            }
        }
        return seeds;
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        SegmentState state;
        try {
            state = SegmentState.read(new ByteReader(input));
        } catch (MalformedDataException _) {
            return;
        }
        try (SegmentStore store = SegmentRecordTarget.openStore(directory, state)) {
            for (Segment segment :
                    state.segments().stream().limit(MAX_SEGMENT_COUNT).toList()) {
                store.scanSegment(segment.id(), createVisitor(store), SegmentRecordTarget.PACER);
            }
            store.scanEvents(0, 2, 0, createVisitor(store));
            store.scanEvents(0, 2, 0, new ColumnVisitor());
            store.loadDictionaries(SegmentRecordTarget.PACER);
            for (DictionaryState dictionary : state.dictionaries()) {
                byte[] key = Arrays.copyOf(dictionary.texts().tail(), 17);
                store.scanKeyEvents(
                        new StoredHistory.KeyRange(dictionary.streamId(), key, Long.MAX_VALUE, 0, 100),
                        createVisitor(store),
                        new RecentBlock());
            }
        } catch (DamagedStoreException damage) {
            assertThat(damage).hasMessageContaining(directory.toString());
        }
    }

    private static final class ColumnVisitor implements RecordVisitor {
        private int visitCount;

        @Override
        public boolean visitRecord(long address, byte[] array, int keyLength, int valueLength) {
            return ++visitCount < MAX_VISIT_COUNT;
        }

        @Override
        public EventColumns.Visitor findColumnVisitor() {
            return columns -> {
                visitCount += columns.getRowCount();
                return visitCount < MAX_VISIT_COUNT;
            };
        }
    }

    private static RecordVisitor createVisitor(SegmentStore store) {
        AtomicInteger visitCount = new AtomicInteger();
        return (address, array, keyLength, _) -> {
            if (visitCount.get() < 2) {
                store.findValue(address, Arrays.copyOf(array, keyLength));
            }
            return visitCount.incrementAndGet() < MAX_VISIT_COUNT;
        };
    }
}
