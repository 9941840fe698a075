package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.ReportJson;
import com.nivaro.velocity.testkit.report.LoadInterval;
import com.nivaro.velocity.testkit.report.LoadReport;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of the fault suite.
 *
 * @param passed whether there was neither a failure nor a violation
 * @param failure the unexpected exit or the missing recovery that ended the faults early
 * @param countByFault the faults that ran, without the missed ones
 * @param countByOperation the operations that were still running when their fault began
 * @param transferCount checkpoints that a replica received from a peer and installed
 * @param load null if the failure came before the final audit
 */
public record FaultReport(
        boolean passed,
        long seed,
        @Nullable String failure,
        Map<String, Long> countByFault,
        Map<String, Long> countByOperation,
        long transferCount,
        long peakDiskBytes,
        List<Fault> faults,
        @Nullable LoadReport load) {
    static final String TABLE_HEADER =
            "   time  fault                   node  owned  recovery s  even s    gap ms       late     errors  details";

    /**
     * One fault.
     *
     * @param startSecond since the start of the measurement
     * @param ownedPartitionCount of the node, before the fault
     * @param recoverySeconds from the end of the fault until every replica was verified and current
     * @param evenOwnershipSeconds from the end of the fault until every partition was with its preferred owner
     * @param effect on the traffic, from the start of the fault until shortly after ownership was even
     */
    public record Fault(
            double startSecond,
            String name,
            int nodeId,
            int ownedPartitionCount,
            String description,
            boolean missed,
            double recoverySeconds,
            double evenOwnershipSeconds,
            LoadInterval effect,
            List<OperationResult> operations) {
        String formatRow() {
            return String.format(
                            Locale.ROOT,
                            "%7.1f  %-22s  %4s  %5s  %10.1f  %6.1f  %,8.0f  %,9d  %,9d  %s",
                            startSecond,
                            name,
                            nodeId,
                            ownedPartitionCount,
                            recoverySeconds,
                            evenOwnershipSeconds,
                            effect.longestGapMs(),
                            effect.lateCount(),
                            effect.errorCount(),
                            description)
                    + operations.stream().map(OperationResult::formatRow).collect(Collectors.joining());
        }
    }

    /**
     * One operation that was started before a fault.
     *
     * @param overlapped whether it was still running when the fault began
     */
    public record OperationResult(String name, String description, boolean overlapped) {
        String formatRow() {
            return "%n%9s+ %-20s  %s%s".formatted("", name, description, overlapped ? "" : " (ended before the fault)");
        }
    }

    public String toJson() {
        return ReportJson.toJson(this);
    }

    /** Returns the load report, the totals and the verdict. The rows of the faults were printed as progress. */
    public String formatSummary() {
        StringBuilder text = new StringBuilder(load == null ? "" : load.toTable());
        text.append("\nFaults that ran\n");
        countByFault.forEach((name, count) -> text.append("  %-22s %4s\n".formatted(name, count)));
        text.append(countByOperation.isEmpty() ? "" : "Operations that overlapped with a fault\n");
        countByOperation.forEach((name, count) -> text.append("  %-22s %4s\n".formatted(name, count)));
        text.append("%s checkpoint transfers, at most %s MiB on disk\n".formatted(transferCount, peakDiskBytes >> 20));
        if (failure != null) {
            text.append("Failure: ").append(failure).append('\n');
        }
        return text.append("fault-test %s with seed %s\n".formatted(passed ? "passed" : "FAILED", seed))
                .toString();
    }
}
