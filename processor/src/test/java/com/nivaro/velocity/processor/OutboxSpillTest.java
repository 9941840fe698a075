package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.delta.BlockSearch;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One partition, which is its own destination, with a small outbox and a storage that deletes every trimmed block. */
class OutboxSpillTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final int MEMORY_LIMIT_BYTES = 1000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string}
                primary_key: card
                aggregates:
                  merchant: {count: {function: count, window: 5m}}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final Map<ByteBuffer, byte[]> storedBlocks = new HashMap<>();
    private PartitionState state = createState(null);
    private int eventCount;
    private int lookupCount;

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void writesEachBlockOnceAndKeepsTheMetadataSmall() {
        for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
            appendEvents(1000);
            CheckpointCut cut = state.beginCheckpoint();
            assertThat(storeBlocks(cut)).isBetween(30_000L, 70_000L);
            assertThat(cut.encodeMetadata().length).isLessThan(2 * MEMORY_LIMIT_BYTES);
            assertThat(state.getOutboxBytes() - state.getOutbox().getSpilledBytes())
                    .isLessThanOrEqualTo(MEMORY_LIMIT_BYTES);
        }
        int blockCount = storedBlocks.size();

        deliverThrough(10_000);
        takeCheckpoint();
        assertThat(storedBlocks.size()).isBetween(blockCount / 2 - 1, blockCount * 2 / 3);
        deliverThrough(20_000);
        takeCheckpoint();
        assertThat(lookupCount).isEqualTo(blockCount);
        assertThat(storedBlocks).isEmpty();
        assertThat(state.getOutboxBytes()).isZero();
    }

    @Test
    void deliversEveryDeltaThroughRestartsTrimsAndRepeatedRequests() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 2000; step++) {
            long deliveredSequence = state.getDeliveredSequence(0);
            switch (random.nextInt(5)) {
                case 0 -> appendEvents(random.nextInt(60));
                case 1 -> deliverThrough(Math.min(eventCount, deliveredSequence + random.nextInt(40)));
                case 2 -> takeCheckpoint();
                case 3 -> {
                    byte[] metadata = takeCheckpoint();
                    state.close();
                    state = createState(metadata);
                }
                default -> {
                    long afterSequence = random.nextLong(deliveredSequence, eventCount + 1L);
                    DeltaBatchHeader header = DeltaBatchHeader.read(fetchBatch(afterSequence));
                    assertThat(header.previousSequence()).isEqualTo(afterSequence);
                    assertThat(header.lastSequence() > afterSequence).isEqualTo(afterSequence < eventCount);
                }
            }
        }
        assertThat(storedBlocks).isNotEmpty();
        deliverThrough(eventCount);
        takeCheckpoint();
        assertThat(storedBlocks).isEmpty();
    }

    private static PartitionState createState(byte @Nullable [] metadata) {
        PartitionState created = new PartitionState(SCHEMA, 0, 1, 1, metadata);
        created.getOutbox().setMemoryLimitBytes(MEMORY_LIMIT_BYTES);
        return created;
    }

    private void appendEvents(int count) {
        for (int index = 0; index < count; index++) {
            byte[] body = requests.encodeAppend("e" + eventCount++, "c", null, Map.of("merchant", "m"));
            PreparedWrite write = state.prepareWrite(FrameType.APPEND, new ByteReader(body));
            applyCommand(entry -> write.writeCommand(new byte[write.getRecordKeys().length][], NOW, entry));
        }
    }

    private void deliverThrough(long sequence) {
        while (state.getDeliveredSequence(0) < sequence) {
            long previousSequence = state.getDeliveredSequence(0);
            applyCommand(entry -> state.writeDeliverCommand(fetchBatch(previousSequence), entry));
            assertThat(state.getDeliveredSequence(0)).isGreaterThan(previousSequence);
        }
        applyCommand(entry -> state.writeTrimCommand(new long[] {state.getDeliveredSequence(0)}, entry));
    }

    private ByteReader fetchBatch(long afterSequence) {
        ByteWriter batch = new ByteWriter();
        BlockSearch search = state.getOutbox().createBlockSearch(0, afterSequence);
        if (search == null) {
            state.writeDeltaBatch(0, afterSequence, Outbox.BLOCK_BYTES, batch);
        } else {
            byte[] record;
            do {
                byte[] key = Objects.requireNonNull(search.findNextKey());
                record = state.findRecentRecord(key);
                record = record != null ? record : storedBlocks.get(ByteBuffer.wrap(key));
                lookupCount++;
            } while (!search.checkRecord(record));
            state.getOutbox().writeSpilledBatch(0, afterSequence, Objects.requireNonNull(record), batch);
        }
        return new ByteReader(batch.toByteArray());
    }

    private byte[] takeCheckpoint() {
        CheckpointCut cut = state.beginCheckpoint();
        storeBlocks(cut);
        return cut.encodeMetadata();
    }

    /** Completes the checkpoint, and returns the size of its new blocks. */
    private long storeBlocks(CheckpointCut cut) {
        long byteCount = 0;
        for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
            if (OutboxRecord.isOutboxKey(cursor.copyKey())) {
                assertThat(storedBlocks.put(ByteBuffer.wrap(cursor.copyKey()), cursor.copyValue()))
                        .isNull();
                byteCount += cursor.copyValue().length;
            }
        }
        storedBlocks
                .values()
                .removeIf(value -> OutboxRecord.getSourceOffset(value)
                        <= cut.recordExpiry().trimmedOutboxOffset());
        state.completeCheckpoint();
        return byteCount;
    }

    private void applyCommand(Consumer<ByteWriter> commandEncoder) {
        ByteWriter entry = new ByteWriter().writeLong(NOW);
        commandEncoder.accept(entry);
        state.applyEntry(1, entry.toByteArray(), 0, null);
    }
}
