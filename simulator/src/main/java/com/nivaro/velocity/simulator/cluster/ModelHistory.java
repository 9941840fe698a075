package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The history in the maps of a {@link ModelCheckpointStore}. */
record ModelHistory(StoredCheckpoint checkpoint) implements StoredHistory {
    @Override
    public List<byte @Nullable []> readRecords(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>();
        keys.forEach(key -> values.add(checkpoint.records().get(ByteBuffer.wrap(key))));
        return values;
    }

    @Override
    public void scanEvents(RecordScan scan) {
        checkpoint.scanRecords(scan);
    }

    @Override
    public long scanKeyEvents(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
        for (var entry : checkpoint
                .firstVersionsByOffset()
                .headMap(range.endOffset(), false)
                .descendingMap()
                .entrySet()) {
            var key = new ByteReader(entry.getValue().key());
            int streamId = RecordKeys.readStreamId(key);
            PackedText.skip(key);
            if (streamId == range.streamId()
                    && Arrays.equals(key.readBytes(key.getRemaining()), range.primaryKey())
                    && !visitor.test(entry.getValue().key(), entry.getValue().value())) {
                return entry.getKey();
            }
        }
        return 0;
    }

    /** Each outcome is a block, whose position is its offset. */
    @Override
    @SuppressWarnings("ByteBufferBackingArray")
    public boolean scanOutcomes(BlockPosition start, OutcomeVisitor visitor) {
        return checkpoint.records().entrySet().stream()
                .filter(record -> RecordKeys.isOutcomeKey(record.getKey().array()))
                .map(Map.Entry::getValue)
                .filter(value -> OutcomeRecord.getOffset(value) >= start.segmentId())
                .sorted(Comparator.comparingLong(OutcomeRecord::getOffset))
                .allMatch(value -> visitor.beginBlock(new BlockPosition(1, OutcomeRecord.getOffset(value), 0, 0))
                        && visitor.visitOutcome(value));
    }
}
