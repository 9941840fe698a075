package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.storage.history.index.RunIndex;
import com.nivaro.velocity.storage.history.segment.SegmentOptions;
import java.util.function.BooleanSupplier;

/**
 * The sizes at which a {@link HistoryStore} ends files and runs maintenance. Only the simulator lowers the last two.
 *
 * @param mergeStepEntryCount the number of index entries that one step of a merge writes
 * @param minStateRecordLimit the number of key state records below which none are reclaimed
 */
public record HistoryOptions(SegmentOptions segments, long mergeStepEntryCount, long minStateRecordLimit) {
    public static HistoryOptions createDefault(long dictionaryBytes) {
        return new HistoryOptions(
                SegmentOptions.DEFAULT.withMaxDictionaryBytes(
                        Math.min(dictionaryBytes, SegmentOptions.DEFAULT.maxDictionaryBytes())),
                RunIndex.DEFAULT_STEP_ENTRY_COUNT,
                100_000);
    }

    /** See {@link SegmentOptions#isMemoryShort}. */
    public HistoryOptions withMemoryShortage(BooleanSupplier isShort) {
        return new HistoryOptions(segments.withMemoryShortage(isShort), mergeStepEntryCount, minStateRecordLimit);
    }
}
