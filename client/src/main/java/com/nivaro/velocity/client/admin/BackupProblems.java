package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.protocol.BackupSchedules;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
                .map(BackupProblems::findOverdueBackup)
                .min(Comparator.comparing(
                        problem -> problem.map(OverdueBackup::ageSeconds).orElse(0L)))
                .flatMap(problem -> problem.map(OverdueBackup::formatProblem))
                .stream()
                .toList();
    }

    private static Optional<OverdueBackup> findOverdueBackup(Map<String, Long> counters) {
        long ageSeconds = counters.getOrDefault(LastBackup.AGE_SECONDS, 0L);
        long maxAgeSeconds = counters.getOrDefault(LastBackup.MAX_AGE_SECONDS, 0L);
        String target = counters.keySet().stream()
                .filter(name -> name.startsWith(BackupSchedules.TARGET_COUNTER_PREFIX))
                .map(name -> name.substring(BackupSchedules.TARGET_COUNTER_PREFIX.length()))
                .findFirst()
                .orElse("");
        return maxAgeSeconds == 0 || ageSeconds <= maxAgeSeconds
                ? Optional.empty()
                : Optional.of(new OverdueBackup(ageSeconds, maxAgeSeconds, target));
    }

    /** {@code target} is empty if a backup to any target would do. */
    private record OverdueBackup(long ageSeconds, long maxAgeSeconds, String target) {
        String formatProblem() {
            return ("the last backup is %s s old, and the next was due after %s s; run `velocity backup%s`, with"
                            + " `--max-age 36500d` if no further one is planned")
                    .formatted(ageSeconds, maxAgeSeconds, target.isEmpty() ? "" : " " + target);
        }
    }
}
