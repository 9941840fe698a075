package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of a partition have found when they compared their records, and cannot repair. Each finding stops the decisions until
 * an operator accepts it ({@code journal/design/reconciliation.md}).
 */
public final class RecordLosses {
    /** Begins the problem in a status. A semicolon ends the findings that follow. */
    public static final String PROBLEM_PREFIX = "decisions are refused after a loss of records: ";

    /** In the order of the log. */
    private final List<String> findings = new ArrayList<>();

    private int acceptedCount;

    /** That of this replica. It is not replicated, so applying a command must not read it. */
    private @Nullable String unloggedFinding;

    public static void writeReportCommand(String finding, ByteWriter entry) {
        int prefixOffset = CommandType.REPORT_RECORD_LOSS.beginCommand(entry);
        SizePrefix.endContent(entry.writeString(finding), prefixOffset);
    }

    /** Returns false for a finding that has been reported before, which has no effect. */
    public boolean applyReport(ByteReader command) {
        String finding = command.readString();
        return !hasFinding(finding) && findings.add(finding);
    }

    public boolean hasFinding(String finding) {
        return findings.contains(finding);
    }

    /** Stops the decisions of this replica while the log cannot have {@code finding} yet. */
    public void setUnloggedFinding(@Nullable String finding) {
        unloggedFinding = finding;
    }

    /** Describes the finding of {@link #setUnloggedFinding}, or returns null. */
    public @Nullable String findUnloggedProblem() {
        return unloggedFinding == null
                ? null
                : describeProblem(unloggedFinding, "`velocity upgrade finalize` and then `velocity restore accept`");
    }

    @Nullable
    String findProblem() {
        return isPending()
                ? describeProblem(
                        String.join(", ", findings.subList(acceptedCount, findings.size())),
                        "`velocity restore accept`")
                : findUnloggedProblem();
    }

    boolean isPending() {
        return acceptedCount < findings.size();
    }

    void acceptFindings() {
        acceptedCount = findings.size();
    }

    void writeCheckpoint(ByteWriter section) {
        if (!findings.isEmpty()) {
            section.writeList(findings, (finding, out) -> out.writeString(finding))
                    .writeVarLong(acceptedCount);
        }
    }

    void restoreCheckpoint(ByteReader section) {
        findings.addAll(section.readList(ByteReader::readString));
        acceptedCount = Math.min(section.readVarInt(), findings.size());
    }

    private static String describeProblem(String finding, String commands) {
        return "%s%s; the nodes' logs name the idempotency keys; run %s to accept that"
                .formatted(PROBLEM_PREFIX, finding, commands);
    }
}
