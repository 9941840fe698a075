package com.nivaro.velocity.storage.history.index;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next merge step from the state alone. {@code docs/internals/history-index.md} gives the rules.
 *
 * @param sliceEntryCount the size of a step
 */
record MergePolicy(long sliceEntryCount) {
    static final MergePolicy DEFAULT = new MergePolicy(RunIndex.DEFAULT_STEP_ENTRY_COUNT);

    static final int MERGE_WIDTH = 8;

    private static final int MAX_TIER_INPUT_COUNT = 32;
    /** The ratio of the largest to the smallest run of a tier. */
    private static final int TIER_SPAN = 5;

    private static final long MIN_TIER_ENTRY_COUNT = 1 << 12;
    /** Most runs expire as a whole before this many dead entries per live one accumulate, and are never rewritten. */
    private static final double MAX_DEAD_RATIO = 0.5;

    /** Dead entries take filter memory from live ones. */
    private static final double MAX_DEAD_RATIO_WITHOUT_MEMORY = 0.1;

    /**
     * Returns null if no merge is due.
     *
     * @param lacksFilterMemory whether fewer runs would save more in disk reads than merges into the base run cost
     */
    @Nullable
    MergeStep chooseStep(IndexState state, long newRunId, LongPredicate isDeleted, boolean lacksFilterMemory) {
        List<Run> runs = state.runs();
        long[] liveCounts =
                runs.stream().mapToLong(run -> run.countLiveEntries(isDeleted)).toArray();
        long liveCount = 0;
        long deadCount = 0;
        int outputIndex = -1;
        int freeIndex = 0;
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            outputIndex = run.isMergeOutput() ? i : outputIndex;
            freeIndex = run.isMergeInput() ? i + 1 : freeIndex;
            if (!run.isMergeOutput()) {
                liveCount += liveCounts[i];
                deadCount += run.addresses().countEntries() - liveCounts[i];
            }
        }
        List<Run> inputs = outputIndex < 0 && lacksFilterMemory && isBaseMergeDue(runs, liveCounts)
                ? runs.subList(0, Math.min(runs.size(), MergeStep.MAX_INPUT_COUNT))
                : findFullTier(runs, liveCounts, freeIndex);
        if (inputs.isEmpty() && outputIndex >= 0) {
            return MergeStep.continueMerge(
                    runs.get(outputIndex), runs.subList(outputIndex + 1, freeIndex), sliceEntryCount);
        }
        double maxDeadRatio = lacksFilterMemory ? MAX_DEAD_RATIO_WITHOUT_MEMORY : MAX_DEAD_RATIO;
        if (inputs.isEmpty() && deadCount > maxDeadRatio * liveCount) {
            Run run = Collections.max(
                    runs,
                    Comparator.comparingLong(
                            each -> each.addresses().countEntries() - each.countLiveEntries(isDeleted)));
            inputs = List.of(run);
        }
        return inputs.isEmpty() ? null : MergeStep.startMerge(newRunId, inputs, isDeleted, sliceEntryCount);
    }

    /** Time-ordered ids skip old runs without filters, so they gain nothing from a base run. */
    private static boolean isBaseMergeDue(List<Run> runs, long[] liveCounts) {
        if (runs.size() < 2) {
            return false;
        }
        long newerCount = Arrays.stream(liveCounts).skip(1).sum();
        long untimedCount = runs.stream()
                .skip(1)
                .mapToLong(run -> run.idRanges().untimedCount())
                .sum();
        return newerCount * MERGE_WIDTH >= liveCounts[0] && untimedCount * MERGE_WIDTH >= newerCount;
    }

    /**
     * Returns the newest tier that has enough runs, or an empty list. As in Lucene's {@code LogMergePolicy}, a tier ends
     * with the last run that is near the largest remaining one in size, so it includes the smaller runs before that.
     */
    private static List<Run> findFullTier(List<Run> runs, long[] liveCounts, int firstIndex) {
        List<Run> inputs = List.of();
        for (int start = firstIndex; start < runs.size(); ) {
            long maxCount = Arrays.stream(liveCounts, start, runs.size()).max().orElseThrow();
            int end = runs.size();
            while (Math.max(liveCounts[end - 1], MIN_TIER_ENTRY_COUNT) * TIER_SPAN < maxCount) {
                end--;
            }
            if (end - start >= MERGE_WIDTH) {
                inputs = runs.subList(start, Math.min(end, start + MAX_TIER_INPUT_COUNT));
            }
            start = end;
        }
        return inputs;
    }
}
