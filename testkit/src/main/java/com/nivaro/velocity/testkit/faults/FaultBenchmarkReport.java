package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.report.DueCounts;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link FaultBenchmark}.
 *
 * @param requestedCount of each kind; a kind has fewer faults if the duration ended first
 * @param failure the unexpected exit or the missing recovery that ended the faults early
 */
public record FaultBenchmarkReport(
        int requestedCount, @Nullable String failure, List<Summary> kinds, List<Fault> faults) {
    static final String FAULT_HEADER =
            "   time  fault                   node  seconds   gap ms     late  errors  elections  details";

    /**
     * One fault with its recovery, or one return of a node.
     *
     * @param startSecond since the start of the measurement
     * @param gapMs the longest time in which some partition acknowledged no authorization
     * @param electionCount the sum of the increases of the partitions' epochs, which includes handovers
     * @param needlessElectionCount those beyond one failover and one return for each partition that the faulty nodes owned
     */
    public record Fault(
            String name,
            int nodeId,
            String description,
            double startSecond,
            double seconds,
            double gapMs,
            DueCounts requests,
            double worstSecondLateShare,
            long electionCount,
            long needlessElectionCount) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%7.1f  %-22s  %4s  %7.1f  %7.1f  %7d  %6d  %9d  %s",
                    startSecond,
                    name,
                    nodeId,
                    seconds,
                    gapMs,
                    requests.lateCount(),
                    requests.errorCount(),
                    electionCount,
                    description);
        }
    }

    /**
     * All faults of one kind. The medians and maxima are per fault, and the other figures are totals.
     *
     * @param medianLateCount of authorizations
     * @param maxOtherLateCount of reads and refunds
     */
    public record Summary(
            String name,
            int faultCount,
            double seconds,
            double medianGapMs,
            double maxGapMs,
            long medianLateCount,
            long maxLateCount,
            long maxOtherLateCount,
            double worstSecondLateShare,
            long errorCount,
            long electionCount,
            long needlessElectionCount) {}

    static FaultBenchmarkReport summarizeFaults(int requestedCount, @Nullable String failure, List<Fault> faults) {
        List<Summary> kinds = faults.stream()
                .collect(Collectors.groupingBy(Fault::name, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(FaultBenchmarkReport::summarizeKind)
                .toList();
        return new FaultBenchmarkReport(requestedCount, failure, kinds, faults);
    }

    private static Summary summarizeKind(List<Fault> faults) {
        return new Summary(
                faults.getFirst().name(),
                faults.size(),
                faults.stream().mapToDouble(Fault::seconds).sum(),
                findMedian(faults, Fault::gapMs),
                findMaximum(faults, Fault::gapMs),
                Math.round(findMedian(faults, fault -> (double) fault.requests().lateCount())),
                Math.round(
                        findMaximum(faults, fault -> (double) fault.requests().lateCount())),
                Math.round(
                        findMaximum(faults, fault -> (double) fault.requests().otherLateCount())),
                findMaximum(faults, Fault::worstSecondLateShare),
                faults.stream()
                        .mapToLong(fault -> fault.requests().errorCount())
                        .sum(),
                faults.stream().mapToLong(Fault::electionCount).sum(),
                faults.stream().mapToLong(Fault::needlessElectionCount).sum());
    }

    private static double findMedian(List<Fault> faults, ToDoubleFunction<Fault> value) {
        double[] sorted = faults.stream().mapToDouble(value).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private static double findMaximum(List<Fault> faults, ToDoubleFunction<Fault> value) {
        return faults.stream().mapToDouble(value).max().orElseThrow();
    }

    public String formatTable() {
        Formatter out = new Formatter(Locale.ROOT);
        out.format(
                "%-20s %3s %7s %7s %7s %7s %7s %7s %5s %8s%n",
                "fault", "n", "gap p50", "gap max", "late50", "latemax", "worst s", "errors", "elect", "needless");
        for (Summary kind : kinds) {
            out.format(
                    "%-20s %3d %7.1f %7.1f %7d %7d %6.1f%% %7d %5d %8d%n",
                    kind.name(),
                    kind.faultCount(),
                    kind.medianGapMs(),
                    kind.maxGapMs(),
                    kind.medianLateCount(),
                    kind.maxLateCount(),
                    100 * kind.worstSecondLateShare(),
                    kind.errorCount(),
                    kind.electionCount(),
                    kind.needlessElectionCount());
        }
        out.format(
                "needless elections: %s in %.0f s%n",
                kinds.stream().mapToLong(Summary::needlessElectionCount).sum(),
                kinds.stream().mapToDouble(Summary::seconds).sum());
        if (failure != null) {
            out.format("Failure: %s%n", failure);
        } else if (kinds.isEmpty() || kinds.stream().anyMatch(kind -> kind.faultCount() < requestedCount)) {
            out.format("Incomplete: the duration ended before %s faults of each kind%n", requestedCount);
        }
        return out.format(
                        "worst gap: %.1f ms%n",
                        kinds.stream().mapToDouble(Summary::maxGapMs).max().orElse(0))
                .toString();
    }
}
