package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.testkit.os.HostProbe;
import com.nivaro.velocity.testkit.report.LoadReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a {@link HostProbe} has seen in each second of a run, so that a stall can be attributed. Thread-safe. */
final class HostTimeline {
    private static final int WORST_SECOND_COUNT = 3;
    /** A run with more counts neither as held nor as missed. */
    private static final double MAX_STEAL_PERCENT = 1;

    private final HostProbe probe;
    private final Map<Integer, HostProbe.Interval> intervalBySecond = new HashMap<>();
    /** The start and the end of each measured second. */
    private final List<HostProbe.Mark> measuredMarks = new ArrayList<>();

    private HostProbe.Mark previousMark;

    HostTimeline(HostProbe probe) {
        this.probe = probe;
        previousMark = probe.createMark();
    }

    /** Is called at the end of {@code second}, which is negative before the measurement. Returns text for its line. */
    synchronized String finishSecond(int second) {
        HostProbe.Mark mark = probe.createMark();
        HostProbe.Interval interval = probe.summarizeInterval(previousMark, mark);
        if (second >= 0) {
            measuredMarks.addAll(List.of(previousMark, mark));
            intervalBySecond.put(second, interval);
        }
        previousMark = mark;
        return String.format(
                Locale.ROOT, "  fsync max %6.2f ms  steal %4.1f%%", interval.syncMaxMs(), interval.stealPercent());
    }

    /** Returns null if no measured second has ended. */
    synchronized HostProbe.@Nullable Interval summarizeMeasurement() {
        return measuredMarks.isEmpty()
                ? null
                : probe.summarizeInterval(measuredMarks.getFirst(), measuredMarks.getLast());
    }

    /** Returns nothing if no measured second has ended. */
    synchronized String formatSummary(LoadReport report) {
        HostProbe.Interval total = summarizeMeasurement();
        if (total == null) {
            return "";
        }
        return String.format(
                Locale.ROOT,
                "Host         steal %.2f%%%s; fsync probe p50 %.1f, p99.9 %.1f, max %.1f ms%n" + "Worst        %s%n",
                total.stealPercent(),
                total.stealPercent() > MAX_STEAL_PERCENT ? " (too much to count)" : "",
                total.syncP50Ms(),
                total.syncP999Ms(),
                total.syncMaxMs(),
                report.timeSeries().stream()
                        .sorted(Comparator.comparingDouble(LoadReport.Second::maxMs)
                                .reversed())
                        .<String>mapMulti((second, texts) -> {
                            HostProbe.Interval interval = intervalBySecond.get(second.second());
                            if (interval != null) {
                                texts.accept(formatSecond(second, interval));
                            }
                        })
                        .limit(WORST_SECOND_COUNT)
                        .collect(Collectors.joining(", ")));
    }

    private static String formatSecond(LoadReport.Second second, HostProbe.Interval interval) {
        return String.format(
                Locale.ROOT,
                "%.0f ms at %s s (fsync %.0f ms, steal %.1f%%)",
                second.maxMs(),
                second.second() + 1,
                interval.syncMaxMs(),
                interval.stealPercent());
    }
}
