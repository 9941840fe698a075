package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.index.RunIndex;
import com.nivaro.velocity.storage.history.segment.SegmentOptions;
import java.util.function.BooleanSupplier;

/**
 * The sizes at which a {@link HistoryStore} ends files and runs maintenance. Only the simulator lowers the last three.
 *
 * @param mergeStepEntryCount the number of index entries that one step of a merge writes
 * @param minStateRecordLimit the number of key state records below which none are reclaimed
 * @param minSpareFileBytes the size below which an obsolete file is deleted instead of reused
 */
public record HistoryOptions(
        SegmentOptions segments, long mergeStepEntryCount, long minStateRecordLimit, long minSpareFileBytes) {
    public HistoryOptions(SegmentOptions segments, long mergeStepEntryCount, long minStateRecordLimit) {
        this(segments, mergeStepEntryCount, minStateRecordLimit, SpareFiles.MIN_FILE_BYTES);
    }

    public static HistoryOptions createDefault(long dictionaryBytes) {
        return new HistoryOptions(
                SegmentOptions.DEFAULT.withMaxDictionaryBytes(
                        Math.min(dictionaryBytes, SegmentOptions.DEFAULT.maxDictionaryBytes())),
                RunIndex.DEFAULT_STEP_ENTRY_COUNT,
                100_000);
    }

    /** See {@link SegmentOptions#isMemoryShort}. */
    public HistoryOptions withMemoryShortage(BooleanSupplier isShort) {
        return new HistoryOptions(
                segments.withMemoryShortage(isShort), mergeStepEntryCount, minStateRecordLimit, minSpareFileBytes);
    }
}
