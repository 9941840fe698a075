package com.nivaro.velocity.client.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The counters with which a node reports on its schema, and the status problems that follow. */
public final class SchemaProblems {
    /** The rules of the serving schema that release 0.1.0 accepted, and that a new schema may not have. */
    public static final String DEFECT_COUNT = "schema_defect_count";

    /** The partitions that the node owns, and in which a decision reads an incomplete aggregate. */
    public static final String REFUSING_PARTITION_COUNT = "refusing_partition_count";

    private SchemaProblems() {}

    public static List<String> listProblems(List<Map<String, Long>> nodeCounters) {
        List<String> problems = new ArrayList<>(listDefects(nodeCounters));
        long refusingCount = nodeCounters.stream()
                .mapToLong(counters -> counters.getOrDefault(REFUSING_PARTITION_COUNT, 0L))
                .sum();
        if (refusingCount > 0) {
            problems.add(("%s partition(s) refuse decisions that read an incomplete aggregate; `velocity schema show`"
                            + " lists the aggregates, and when they are complete")
                    .formatted(refusingCount));
        }
        return problems;
    }

    private static List<String> listDefects(List<Map<String, Long>> nodeCounters) {
        long defectCount = nodeCounters.stream()
                .mapToLong(counters -> counters.getOrDefault(DEFECT_COUNT, 0L))
                .max()
                .orElse(0);
        return defectCount == 0
                ? List.of()
                : List.of(("the schema has %s rule(s) that use the hash of a sensitive field or that YAML syntax has"
                                + " changed, such as an unquoted ! that is read as a tag; save the output of `velocity"
                                + " schema show`, correct what `velocity schema check` names, and run `velocity schema apply`")
                        .formatted(defectCount));
    }
}
