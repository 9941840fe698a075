package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.SnapshotCursor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Bounds the inputs that a restart replays into {@link AggregateTable}s, whose windows may be long or endless. A pass
 * copies the live entries of every table into the input log, at half the rate of new inputs. Once it is complete, the
 * tables need no input from before its start. A checkpoint therefore writes at most 1.5 times the inputs, and a restart
 * reads at most about 6 times the size of the entries. Each replica makes its own passes; no answer depends on them.
 *
 * <p>A restart or a change of the schema abandons a pass. Once the inputs have outgrown the tables for that reason, a pass is
 * overdue: it starts at once, and does not wait for new inputs.
 */
final class WindowSnapshots {
    private static final int INPUT_BYTES_PER_SNAPSHOT_BYTE = 2;
    private static final int MAX_STEPS_PER_SLICE = 64;

    /** Paced passes retain less than this many times the memory of the windows. */
    private static final int OVERDUE_FACTOR = 8;

    /** An overdue pass waits for a checkpoint at this size of the inputs in memory. */
    private static final long MAX_OVERDUE_INPUT_BYTES = 64L << 20;

    private record PendingTable(KeyWindows windows, int tableIndex, SnapshotCursor cursor) {}

    private final List<KeyWindows> allWindows;
    private final WindowInputLog inputLog;
    private final boolean hasTables;
    private final ArrayDeque<PendingTable> pendingTables = new ArrayDeque<>();
    private final ByteWriter input = new ByteWriter();
    private long passStartTime;
    private long passStartBytes;
    private boolean hasCheckedRetention;
    private boolean isOverdue;

    /** The pass continues when {@link WindowInputLog#getTotalBytes} exceeds this. */
    private long resumeAtBytes;

    /** The start of the last complete pass. It is 0 after a restart, so every input is kept until the next one. */
    private long completePassStartTime;

    WindowSnapshots(List<KeyWindows> allWindows, WindowInputLog inputLog) {
        this.allWindows = allWindows;
        this.inputLog = inputLog;
        hasTables = allWindows.stream()
                .anyMatch(windows -> !windows.getColumns().getTables().isEmpty());
    }

    /** Returns the {@code CheckpointCut#logTime} of a cut, and starts a pass unless one is running. */
    long beginCheckpoint(long logTime) {
        if (inputLog.takeRewind()) {
            pendingTables.clear();
            completePassStartTime = 0;
        }
        if (!hasTables) {
            return logTime;
        }
        if (pendingTables.isEmpty()) {
            startPass(logTime);
        }
        return completePassStartTime;
    }

    /** Does a bounded part of the pass, and returns whether more is due. */
    boolean writeSlice(long logTime) {
        if (hasTables && !hasCheckedRetention) {
            hasCheckedRetention = true;
            isOverdue = inputLog.getRetainedBytes() > OVERDUE_FACTOR * computeAllocatedBytes();
            if (isOverdue && pendingTables.isEmpty()) {
                startPass(logTime);
            }
        }
        for (int stepCount = 0; stepCount < MAX_STEPS_PER_SLICE && isDue(); stepCount++) {
            PendingTable table = pendingTables.getFirst();
            input.clear();
            int prefixOffset = table.windows().beginInput(KeyWindows.KIND_SNAPSHOT, input);
            if (table.cursor().writeSlice(table.tableIndex(), logTime, input)) {
                SizePrefix.endContent(input, prefixOffset);
                inputLog.addInput(input.getArray(), 0, input.getSize(), logTime + 1);
                resumeAtBytes += (1L + INPUT_BYTES_PER_SNAPSHOT_BYTE) * input.getSize();
            }
            if (table.cursor().isFinished()) {
                pendingTables.remove();
            }
            if (pendingTables.isEmpty()) {
                completePassStartTime = passStartTime;
                inputLog.setSupersededBytes(passStartBytes);
                isOverdue = false;
            }
        }
        return isDue();
    }

    private void startPass(long logTime) {
        passStartTime = logTime;
        passStartBytes = inputLog.getTotalBytes();
        resumeAtBytes = passStartBytes;
        for (KeyWindows windows : allWindows) {
            List<AggregateTable> tables = windows.getColumns().getTables();
            for (int index = 0; index < tables.size(); index++) {
                pendingTables.add(new PendingTable(windows, index, new SnapshotCursor(tables.get(index))));
            }
        }
    }

    private long computeAllocatedBytes() {
        return allWindows.stream()
                .mapToLong(windows -> windows.getColumns().getStore().getAllocatedBytes())
                .sum();
    }

    private boolean isDue() {
        return !pendingTables.isEmpty()
                && (inputLog.getTotalBytes() > resumeAtBytes
                        || (isOverdue && inputLog.getInputBytes() < MAX_OVERDUE_INPUT_BYTES));
    }
}
