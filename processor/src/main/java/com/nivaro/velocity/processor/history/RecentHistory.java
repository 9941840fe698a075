package com.nivaro.velocity.processor.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.record.GenerationSnapshot;
import com.nivaro.velocity.processor.record.GenerationSnapshot.BlockSummary;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The records that no checkpoint held at one instant. Apply keeps no index by primary key for them. Instead, the first
 * query that meets a block gives it a Bloom filter of its keys, so later ones read only the few blocks that match.
 */
final class RecentHistory implements AutoCloseable {
    /** A block has up to about 600 events, so 2% of the blocks match falsely. */
    private static final int FILTER_BITS = 1 << 13;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final List<GenerationSnapshot> generations;
    private final ByteReader reader = new ByteReader();

    RecentHistory(RecentRecords records) {
        generations = records.openSnapshots();
    }

    /** Visits every version of the events of a {@code text} primary key, newest put first. */
    void visitKeyEvents(int streamId, byte[] primaryKey, GenerationSnapshot.Visitor visitor) {
        long hash = HASHER.hashBytesToLong(primaryKey);
        List<Runnable> visits = new ArrayList<>();
        for (GenerationSnapshot generation : generations.reversed()) {
            for (int blockIndex = generation.getBlockCount() - 1; blockIndex >= 0; blockIndex--) {
                BlockSummary summary = findSummary(generation, blockIndex);
                if (summary != null
                        && !(hasBit(summary.keyFilter(), hash) && hasBit(summary.keyFilter(), hash >>> 32))) {
                    continue;
                }
                generation.visitBlock(blockIndex, (array, keyOffset, keyLength, valueLength) -> {
                    if (RecordKeys.isEventKey(array, keyOffset)
                            && readStreamId(array, keyOffset, keyLength) == streamId
                            && Arrays.equals(
                                    array, skipId(), keyOffset + keyLength, primaryKey, 0, primaryKey.length)) {
                        visits.add(() -> visitor.visitRecord(array, keyOffset, keyLength, valueLength));
                    }
                });
                visits.reversed().forEach(Runnable::run);
                visits.clear();
            }
        }
    }

    /** Visits the puts in their order. It may leave out those whose log offsets are at most {@code afterOffset}. */
    void visitRecords(long afterOffset, BooleanSupplier shouldContinue, GenerationSnapshot.Visitor visitor) {
        for (GenerationSnapshot generation : generations) {
            for (int blockIndex = 0;
                    blockIndex < generation.getBlockCount() && shouldContinue.getAsBoolean();
                    blockIndex++) {
                BlockSummary summary = findSummary(generation, blockIndex);
                if (summary == null || summary.highestOffset() > afterOffset) {
                    generation.visitBlock(blockIndex, visitor);
                }
            }
        }
    }

    @Override
    public void close() {
        generations.forEach(GenerationSnapshot::close);
    }

    private @Nullable BlockSummary findSummary(GenerationSnapshot generation, int blockIndex) {
        return generation.findSummary(blockIndex, index -> summarizeBlock(generation, index));
    }

    private BlockSummary summarizeBlock(GenerationSnapshot generation, int blockIndex) {
        long[] filter = new long[FILTER_BITS / Long.SIZE];
        long[] highestOffset = {0};
        generation.visitBlock(blockIndex, (array, keyOffset, keyLength, valueLength) -> {
            int valueOffset = keyOffset + keyLength;
            if (RecordKeys.isEventKey(array, keyOffset)) {
                readStreamId(array, keyOffset, keyLength);
                int primaryKeyOffset = skipId();
                long hash = HASHER.hashBytesToLong(array, primaryKeyOffset, valueOffset - primaryKeyOffset);
                setBit(filter, hash);
                setBit(filter, hash >>> 32);
                highestOffset[0] = Math.max(highestOffset[0], EventRecord.readOffset(array, valueOffset, reader));
            } else if (RecordKeys.isOutcomeKey(array, keyOffset)) {
                highestOffset[0] = Math.max(
                        highestOffset[0],
                        OutcomeRecord.getOffset(Arrays.copyOfRange(array, valueOffset, valueOffset + valueLength)));
            }
        });
        return new BlockSummary(filter, highestOffset[0]);
    }

    private int readStreamId(byte[] array, int keyOffset, int keyLength) {
        return RecordKeys.readStreamId(reader.wrap(array, keyOffset, keyLength));
    }

    /** Follows {@link #readStreamId}, and returns the start of the primary key. */
    private int skipId() {
        PackedText.skip(reader);
        return reader.getOffset();
    }

    private static void setBit(long[] filter, long hash) {
        filter[(int) (hash & (FILTER_BITS - 1)) / Long.SIZE] |= 1L << hash;
    }

    private static boolean hasBit(long[] filter, long hash) {
        return (filter[(int) (hash & (FILTER_BITS - 1)) / Long.SIZE] & 1L << hash) != 0;
    }
}
