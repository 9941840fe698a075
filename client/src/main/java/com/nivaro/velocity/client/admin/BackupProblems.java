package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.protocol.LastBackup;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The status problem of an overdue backup. */
public final class BackupProblems {
    private BackupProblems() {}

    /** Uses the lowest age that a node reports, so that one fast clock or one outdated map raises no alarm. */
    public static List<String> listProblems(List<Map<String, Long>> nodeCounters) {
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
