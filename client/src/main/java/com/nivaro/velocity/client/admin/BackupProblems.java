package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The status problems of an overdue backup, an archive that is behind, and a connector that waits after a restore. */
public final class BackupProblems {
    private BackupProblems() {}

    /** Uses the lowest age that a node reports, so that one fast clock or one outdated map raises no alarm. */
    public static List<String> listProblems(List<Map<String, Long>> nodeCounters) {
        List<String> problems = new ArrayList<>(listBackupProblems(nodeCounters));
        nodeCounters.stream()
                .filter(counters -> counters.containsKey(ArchiveReport.LAG_MILLIS))
                .min(Comparator.comparing(counters -> counters.getOrDefault(ArchiveReport.LAG_MILLIS, 0L)))
                .ifPresent(counters -> {
                    long lagMillis = counters.getOrDefault(ArchiveReport.LAG_MILLIS, 0L);
                    if (lagMillis > counters.getOrDefault(ArchiveReport.MAX_LAG_MILLIS, 0L)) {
                        problems.add(("the archive is %s s behind; start `velocity backup --follow` or read its output,"
                                        + " or end the archive with `velocity backup unfollow`")
                                .formatted(lagMillis / 1000));
                    }
                });
        if (nodeCounters.stream().anyMatch(counters -> counters.containsKey(SchemaAcceptance.WAITING_COUNTER))) {
            problems.add(
                    "a Kafka connector waits for `velocity restore accept`, because the cluster may have lost schema versions");
        }
        return problems;
    }

    private static List<String> listBackupProblems(List<Map<String, Long>> nodeCounters) {
        return nodeCounters.stream()
                .filter(counters -> counters.containsKey(LastBackup.AGE_SECONDS))
                .min(Comparator.comparing(counters -> counters.getOrDefault(LastBackup.AGE_SECONDS, 0L)))
                .map(counters -> describeAge(
                        counters.getOrDefault(LastBackup.AGE_SECONDS, 0L),
                        counters.getOrDefault(LastBackup.MAX_AGE_SECONDS, 0L)))
                .orElse(List.of());
    }

    private static List<String> describeAge(long ageSeconds, long maxAgeSeconds) {
        return maxAgeSeconds == 0 || ageSeconds <= maxAgeSeconds
                ? List.of()
                : List.of(("the last backup is %s s old, and the next was due after %s s; run `velocity backup`, with"
                                + " `--max-age 36500d` if no further one is planned")
                        .formatted(ageSeconds, maxAgeSeconds));
    }
}
