package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.protocol.Limits;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the events of an export that are <em>displaced</em>: the rows before them in the file are not those of their time. They
 * are history, which was logged long after it happened, or they follow rows with a later log time. Any thread can read it once it has all rows.
 */
final class ExportTimeline {
    private final ReplayOptions options;

    /** By the number of its first row, that of the last row of each run whose log time is behind an earlier row's. */
    private final NavigableMap<Long, Long> runsBehind = new TreeMap<>();

    /** By row number, the rising log times to which a repair of the clocks has set a partition back. */
    private final NavigableMap<Long, Long> repairedTimes = new TreeMap<>();

    private final LogOrder order = new LogOrder();
    private boolean isInRun;
    private long lowestEventTime = Long.MAX_VALUE;
    private long previousLogTime;
    private long highestLogTime;
    private long highestEventTime;
    private long displacedCount;
    private long lastDisplacedTime;

    ExportTimeline(ReplayOptions options) {
        this.options = options;
    }

    /** Adds the next row of the file. Throws {@link IllegalArgumentException} if no order gives it the right features. */
    void addRow(InputRow row, String rowNoun) {
        boolean isBehind = row.logTime < highestLogTime;
        if (isBehind) {
            requireNoLaterEvent(row, rowNoun);
            runsBehind.put(isInRun ? runsBehind.lastKey() : row.number, row.number);
        }
        InputRow later = order.addRow(row);
        if (later != null) {
            throw new IllegalArgumentException(
                    "%1$s %2$s was logged before %1$s %3$s, so the export has been reordered; give the original"
                            .formatted(rowNoun, row.number, later.number));
        }
        if (row.logTime < previousLogTime && hasTrueLogTime(row)) {
            while (!repairedTimes.isEmpty() && repairedTimes.lastEntry().getValue() >= row.logTime) {
                repairedTimes.pollLastEntry();
            }
            repairedTimes.put(row.number, row.logTime);
        }
        isInRun = isBehind;
        previousLogTime = row.logTime;
        highestLogTime = Math.max(highestLogTime, row.logTime);
        highestEventTime = Math.max(highestEventTime, row.time);
        lowestEventTime = row.idempotencyKey == null ? Math.min(lowestEventTime, row.time) : lowestEventTime;
        if (isDisplaced(row)) {
            displacedCount++;
            lastDisplacedTime = Math.max(lastDisplacedTime, isHistory(row) ? row.time : row.logTime);
        }
    }

    long getDisplacedCount() {
        return displacedCount;
    }

    /** Returns a time that {@link #findTime} exceeds for no displaced event. */
    long getLastDisplacedTime() {
        return lastDisplacedTime;
    }

    /** Returns a time that exceeds those of the events before {@code --from}, and of the expired ones. */
    long getLowestEventTime() {
        return lowestEventTime;
    }

    boolean isHistory(InputRow row) {
        return row.idempotencyKey == null
                && row.logTime - row.time
                        > (row.hasDecision ? options.maxGuardedLatenessMillis() : options.maxLatenessMillis());
    }

    boolean isDisplaced(InputRow row) {
        Map.Entry<Long, Long> run = runsBehind.floorEntry(row.number);
        return isHistory(row) || (row.idempotencyKey == null && run != null && row.number <= run.getValue());
    }

    /** Returns when the row would have been logged if it had been sent in time, to a cluster with right clocks. */
    long findTime(InputRow row) {
        Map.Entry<Long, Long> repair = repairedTimes.higherEntry(row.number);
        long logTime = repair == null ? row.logTime : Math.min(row.logTime, repair.getValue());
        // An event that is only applied must precede the history that followed it, however late it was logged.
        return row.idempotencyKey == null && (isHistory(row) || !isDisplaced(row))
                ? Math.min(row.time, logTime)
                : logTime;
    }

    /** A cluster accepts no event this far ahead, unless its clocks are wrong. */
    private void requireNoLaterEvent(InputRow row, String rowNoun) {
        long aheadMillis = highestEventTime - row.logTime;
        if (aheadMillis > Limits.MAX_FUTURE_MILLIS
                && (hasTrueLogTime(row) || aheadMillis > options.maxLatenessMillis())) {
            throw new IllegalArgumentException(
                    ("%s %s is %s s behind an earlier event. If the export has been reordered, give the original. If the cluster's"
                                    + " clocks were ahead, earlier events have wrong times, so export with --from %s%s")
                            .formatted(
                                    rowNoun,
                                    row.number,
                                    Math.ceilDiv(aheadMillis, 1000),
                                    Instant.ofEpochMilli(highestEventTime + 1),
                                    hasTrueLogTime(row) ? "" : ". For events of release 0.1.0, raise --max-lateness"));
        }
    }

    /** An event of release 0.1.0 shows its own time instead. */
    private static boolean hasTrueLogTime(InputRow row) {
        return row.logTime != row.time;
    }
}
