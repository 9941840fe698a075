package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Bounds the inputs that a restart replays into the records and their tables, whose windows may be long or endless. A pass
 * copies their live entries into the input log, at half the rate of new inputs. Once it is complete, they need no input
 * from before its start. A checkpoint therefore writes at most 1.5 times the inputs, and a restart reads at most about 6
 * times the size of the entries. Each replica makes its own passes; no answer depends on them.
 *
 * <p>A restart or a change of the schema abandons a pass. Once the inputs have outgrown the tables for that reason, a pass is
 * overdue: it starts at once, and does not wait for new inputs.
 *
 * <p>From feature level 3, a pass copies the bytes of the records, and starts with a chunk that has its {@code var} number.
 * A restart gives the inputs before the last complete pass only to the replayed columns.
 */
public final class WindowSnapshots {
    private static final int INPUT_BYTES_PER_SNAPSHOT_BYTE = 2;
    private static final int MAX_STEPS_PER_SLICE = 64;
    private static final int MAX_BYTES_PER_SLICE = 64 << 10;

    /** Paced passes retain less than this many times the memory of the windows. */
    private static final int OVERDUE_FACTOR = 8;

    /** An overdue pass waits for a checkpoint at this size of the inputs in memory. */
    private static final long MAX_OVERDUE_INPUT_BYTES = 64L << 20;

    private static final long NO_PASS = 0;

    private final WindowInputLog inputLog;
    private final BooleanSupplier hasRecordFormats;
    private final ArrayDeque<KeySnapshot> pendingKeys = new ArrayDeque<>();
    private final ByteWriter buffer = new ByteWriter();
    private List<KeyWindows> allWindows = List.of();
    private boolean hasTables;
    private long passStartTime;
    private long passStartBytes;
    private long passNumber;
    private boolean hasCheckedRetention;
    private boolean isOverdue;

    /** The pass continues when {@link WindowInputLog#getTotalBytes} exceeds this. */
    private long resumeAtBytes;

    /** The start of the last complete pass. While it is 0, every input is kept. */
    private long completePassStartTime;

    private long completePassNumber = NO_PASS;
    private boolean isBeforeCompletePass;

    WindowSnapshots(WindowInputLog inputLog, BooleanSupplier hasRecordFormats) {
        this.inputLog = inputLog;
        this.hasRecordFormats = hasRecordFormats;
    }

    /** Replaces the running pass with one that does not wait for new inputs. */
    public void requestPass(long logTime) {
        pendingKeys.clear();
        hasCheckedRetention = true;
        isOverdue = hasTables;
        if (hasTables) {
            startPass(logTime);
        }
    }

    public boolean isRequestedPassRunning() {
        return isOverdue;
    }

    /** Writes nothing unless a pass of feature level 3 is complete. */
    public void writeCheckpoint(ByteWriter section) {
        if (completePassNumber != NO_PASS) {
            section.writeVarLong(completePassNumber).writeVarLong(completePassStartTime);
        }
    }

    public void restoreCheckpoint(ByteReader section) {
        completePassNumber = section.readCounter();
        completePassStartTime = section.readCounter();
        isBeforeCompletePass = true;
    }

    /** Consumes the number of a pass whose first chunk a restart has reached. */
    void restorePassStart(ByteReader chunk) {
        if (chunk.readVarLong() == completePassNumber && isBeforeCompletePass) {
            isBeforeCompletePass = false;
            inputLog.setSupersededBytes(inputLog.getTotalBytes());
        }
    }

    /** Returns whether a later chunk of the checkpoint that is being restored overrides the records. */
    boolean isBeforeCompletePass() {
        return isBeforeCompletePass;
    }

    /** Must follow the last chunk of a restored checkpoint. */
    void requireRestored() {
        if (isBeforeCompletePass) {
            throw new MalformedDataException("the window files lack snapshot pass=%s".formatted(completePassNumber));
        }
    }

    void followSchema(List<KeyWindows> currentWindows) {
        allWindows = currentWindows;
        hasTables = allWindows.stream()
                .anyMatch(windows -> !windows.getColumns().getTables().isEmpty());
        pendingKeys.clear();
        hasCheckedRetention = false;
        isOverdue = false;
        if (!hasTables || completePassNumber == NO_PASS) {
            completePassNumber = NO_PASS;
            completePassStartTime = 0;
        }
    }

    /** Returns the {@code CheckpointCut#logTime} of a cut, and starts a pass unless one is running. */
    long beginCheckpoint(long logTime) {
        if (inputLog.takeRewind()) {
            pendingKeys.clear();
            completePassStartTime = 0;
        }
        if (!hasTables) {
            return logTime;
        }
        if (pendingKeys.isEmpty()) {
            startPass(logTime);
        }
        return completePassStartTime;
    }

    /** Does a bounded part of the pass, and returns whether more is due. */
    boolean writeSlice(long logTime) {
        if (hasTables && !hasCheckedRetention) {
            hasCheckedRetention = true;
            isOverdue = inputLog.getRetainedBytes() > OVERDUE_FACTOR * computeAllocatedBytes();
            if (isOverdue && pendingKeys.isEmpty()) {
                startPass(logTime);
            }
        }
        long endBytes = inputLog.getTotalBytes() + MAX_BYTES_PER_SLICE;
        for (int stepCount = 0;
                stepCount < MAX_STEPS_PER_SLICE && inputLog.getTotalBytes() < endBytes && isDue();
                stepCount++) {
            long previousBytes = inputLog.getTotalBytes();
            stepCount += pendingKeys.getFirst().writeStep(logTime, inputLog, buffer);
            resumeAtBytes += (1L + INPUT_BYTES_PER_SNAPSHOT_BYTE) * (inputLog.getTotalBytes() - previousBytes);
            if (pendingKeys.getFirst().isFinished()) {
                pendingKeys.remove();
            }
            if (pendingKeys.isEmpty()) {
                completePassStartTime = passStartTime;
                completePassNumber = passNumber;
                inputLog.setSupersededBytes(passStartBytes);
                isOverdue = false;
            }
        }
        return isDue();
    }

    private void startPass(long logTime) {
        boolean copiesRecords = hasRecordFormats.getAsBoolean();
        passStartTime = logTime;
        passStartBytes = inputLog.getTotalBytes();
        resumeAtBytes = passStartBytes;
        passNumber = copiesRecords ? completePassNumber + 1 : NO_PASS;
        if (copiesRecords) {
            buffer.clear();
            inputLog.addChunk(buffer.writeByte(WindowInputLog.PASS_START_CHUNK).writeVarLong(passNumber), logTime + 1);
        }
        allWindows.stream()
                .filter(windows -> !windows.getColumns().getTables().isEmpty())
                .forEach(windows -> pendingKeys.add(new KeySnapshot(windows, copiesRecords)));
    }

    private long computeAllocatedBytes() {
        return allWindows.stream()
                .mapToLong(windows -> windows.getColumns().getStore().getAllocatedBytes())
                .sum();
    }

    private boolean isDue() {
        return !pendingKeys.isEmpty()
                && (inputLog.getTotalBytes() > resumeAtBytes
                        || (isOverdue && inputLog.getInputBytes() < MAX_OVERDUE_INPUT_BYTES));
    }
}
