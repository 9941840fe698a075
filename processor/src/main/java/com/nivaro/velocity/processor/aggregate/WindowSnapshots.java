package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds the inputs that a restart replays into the records and their tables, whose windows may be long or endless. A pass
 * copies their live entries into the input log, at half the rate of new inputs. Once it is complete, they need no input
 * from before its start. A checkpoint therefore writes at most 1.5 times the inputs, and a restart reads at most about 6
 * times the size of the entries. Each replica makes its own passes; no answer depends on them.
 *
 * <p>A restart or a change of the schema abandons a pass. Once the inputs have outgrown the tables for that reason, a pass is
 * overdue: it starts at once, and does not wait for new inputs.
 *
 * <p>From feature level 3, a pass copies the bytes of the records, and marks where it reaches each key name. A restart gives
 * the inputs before a key name's {@link CompleteSnapshot} only to the replayed columns. At a low rate of inputs, a pass
 * also follows log time, so that a restart mostly loads records instead of replaying inputs.
 */
public final class WindowSnapshots {
    private static final int INPUT_BYTES_PER_SNAPSHOT_BYTE = 2;
    /** A pass keeps this rate, as long as it writes at most {@link #MAX_SNAPSHOT_BYTES_PER_INPUT_BYTE}. */
    private static final int MIN_BYTES_PER_MILLISECOND = 256;

    /**
     * Within the same limit, a pass takes at most this long. A restart then replays about 8 minutes of inputs, which for a
     * scorer's cards costs less than loading their records. See {@code journal/design/start.md}.
     */
    private static final long MAX_PASS_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private static final int MAX_SNAPSHOT_BYTES_PER_INPUT_BYTE = 16;

    /** A longer step of log time counts as this one, so that it causes no burst. */
    private static final int MAX_TIME_STEP_MILLIS = 50;

    private static final int MAX_STEPS_PER_SLICE = 64;
    private static final int MAX_BYTES_PER_SLICE = 64 << 10;

    /** Paced passes retain less than this many times the memory of the windows. */
    private static final int OVERDUE_FACTOR = 8;

    /** An overdue pass waits for a checkpoint at this size of the inputs in memory. */
    private static final long MAX_OVERDUE_INPUT_BYTES = 64L << 20;

    private final WindowInputLog inputLog;
    private final BooleanSupplier hasRecordFormats;
    private final KeySnapshot.ErasureTest erasureTest;
    private final ArrayDeque<KeySnapshot> pendingKeys = new ArrayDeque<>();
    private final ByteWriter buffer = new ByteWriter();
    private List<KeyWindows> allWindows = List.of();
    private boolean hasTables;

    private long passStartBytes;
    private long passStartRetryValueBytes;

    private boolean hasCheckedRetention;
    private boolean isOverdue;

    /** What the running pass has written, and may have written at its minimum rate. */
    private long passBytes;

    private long timedBytes;
    private long bytesPerMillisecond;
    private long sliceLogTime;

    private long requiredStartTime;

    /** Like {@link #requiredStartTime}, for the last values for retries that were larger than the inputs of their checkpoint. */
    private long retryExpiryTime;

    private long checkpointedRetryValueBytes;

    /** The rate of a pass that {@link #requirePassFrom} waits for, and otherwise 0. */
    private long requiredBytesPerMillisecond;

    /** The number of key names whose snapshot {@linkplain CompleteSnapshot#isAhead is ahead}. */
    private int aheadCount;

    WindowSnapshots(WindowInputLog inputLog, BooleanSupplier hasRecordFormats, KeySnapshot.ErasureTest erasureTest) {
        this.erasureTest = erasureTest;
        this.inputLog = inputLog;
        this.hasRecordFormats = hasRecordFormats;
    }

    /** Replaces the running pass with one that does not wait for new inputs. */
    public void requestPass() {
        pendingKeys.clear();
        hasCheckedRetention = true;
        isOverdue = hasTables;
        startPass();
    }

    /**
     * From the next checkpoint after {@code logTime}, lets passes follow log time even without inputs, until one is complete
     * that began at or after that time. The window files that expire by then are thus deleted on an idle partition too.
     */
    public void requirePassFrom(long logTime) {
        requiredStartTime = logTime;
    }

    public boolean isRequestedPassRunning() {
        return isOverdue;
    }

    /** Writes nothing unless a snapshot of feature level 3 is complete. */
    public void writeCheckpoint(ByteWriter section) {
        if (streamSnapshots().anyMatch(snapshot -> snapshot.number != CompleteSnapshot.NO_NUMBER)) {
            streamSnapshots()
                    .forEach(snapshot -> section.writeVarLong(snapshot.number).writeVarLong(snapshot.startTime));
        }
    }

    public void restoreCheckpoint(ByteReader section) {
        streamSnapshots().forEach(snapshot -> {
            snapshot.number = section.readCounter();
            snapshot.startTime = section.readCounter();
            snapshot.isAhead = snapshot.number != CompleteSnapshot.NO_NUMBER;
            aheadCount += snapshot.isAhead ? 1 : 0;
        });
    }

    /** Records that a restart has reached the first chunk of a snapshot. */
    void restoreStart(ColumnStore columns, long number) {
        CompleteSnapshot snapshot = columns.completeSnapshot;
        if (snapshot.isAhead && snapshot.number == number) {
            snapshot.isAhead = false;
            aheadCount--;
        }
    }

    /** Must follow the last chunk of a restored checkpoint. */
    void requireRestored() {
        if (aheadCount > 0) {
            throw new MalformedDataException(
                    "the window files lack the snapshots of %s key names".formatted(aheadCount));
        }
    }

    void followSchema(List<KeyWindows> currentWindows) {
        for (KeyWindows windows : currentWindows) {
            if (windows.getColumns().getTables().isEmpty()) {
                windows.getColumns().completeSnapshot.number = CompleteSnapshot.NO_NUMBER;
                windows.getColumns().completeSnapshot.startTime = 0;
            }
        }
        allWindows = currentWindows;
        hasTables = streamSnapshots().findAny().isPresent();
        pendingKeys.clear();
        hasCheckedRetention = false;
        isOverdue = false;
    }

    /** Returns the {@code CheckpointCut#logTime} of a cut, and starts a pass unless one is running. */
    long beginCheckpoint(long logTime) {
        long retryValueBytes = inputLog.getRetryValueBytes() - checkpointedRetryValueBytes;
        checkpointedRetryValueBytes += retryValueBytes;
        if (2 * retryValueBytes > inputLog.getFrozenBytes()) {
            retryExpiryTime = logTime + RecentValues.RETENTION_MILLIS + 1;
        }
        if (inputLog.takeRewind()) {
            pendingKeys.clear();
            streamSnapshots().forEach(snapshot -> snapshot.startTime = 0);
        }
        if (pendingKeys.isEmpty()) {
            startPass();
        }
        long startTime = streamSnapshots()
                .mapToLong(snapshot -> snapshot.startTime)
                .min()
                .orElse(logTime);
        requiredBytesPerMillisecond =
                LongStream.of(requiredStartTime, retryExpiryTime).anyMatch(time -> startTime < time && time <= logTime)
                        ? Math.max(MIN_BYTES_PER_MILLISECOND, computeAllocatedBytes() / MAX_PASS_MILLIS)
                        : 0;
        return startTime;
    }

    /** Does a bounded part of the pass, and returns whether more is due. */
    boolean writeSlice(long logTime) {
        if (hasTables && !hasCheckedRetention) {
            hasCheckedRetention = true;
            isOverdue = inputLog.getRetainedBytes() > OVERDUE_FACTOR * computeAllocatedBytes();
            if (isOverdue && pendingKeys.isEmpty()) {
                startPass();
            }
        }
        if (requiredBytesPerMillisecond > 0) {
            timedBytes += requiredBytesPerMillisecond * Math.clamp(logTime - sliceLogTime, 0, MAX_PASS_MILLIS);
        } else if (logTime != sliceLogTime && !pendingKeys.isEmpty() && hasRecordFormats.getAsBoolean()) {
            timedBytes = Math.min(
                    timedBytes
                            + bytesPerMillisecond * (long) Math.clamp(logTime - sliceLogTime, 0, MAX_TIME_STEP_MILLIS),
                    MAX_SNAPSHOT_BYTES_PER_INPUT_BYTE * getPassInputBytes());
        }
        sliceLogTime = logTime;
        long endBytes = inputLog.getTotalBytes() + MAX_BYTES_PER_SLICE;
        for (int stepCount = 0;
                stepCount < MAX_STEPS_PER_SLICE && inputLog.getTotalBytes() < endBytes && isDue();
                stepCount++) {
            long previousBytes = inputLog.getTotalBytes();
            stepCount += pendingKeys.getFirst().writeStep(logTime, inputLog, buffer);
            passBytes += inputLog.getTotalBytes() - previousBytes;
            if (pendingKeys.getFirst().isFinished()) {
                pendingKeys.remove().completeSnapshot();
            }
            if (pendingKeys.isEmpty()) {

                inputLog.setSupersededBytes(passStartBytes);
                isOverdue = false;
            }
        }
        return isDue();
    }

    private void startPass() {
        passStartBytes = inputLog.getTotalBytes();
        passStartRetryValueBytes = inputLog.getRetryValueBytes();
        passBytes = 0;
        timedBytes = 0;
        bytesPerMillisecond = Math.max(MIN_BYTES_PER_MILLISECOND, computeTimedRate());
        streamKeysWithTables()
                .forEach(windows ->
                        pendingKeys.add(new KeySnapshot(windows, hasRecordFormats.getAsBoolean(), erasureTest)));
    }

    /** A pass is slower if exact windows keep the files of most records for longer, which would then hold many copies. */
    private long computeTimedRate() {
        double totalBytes = 0;
        double byteMillis = 0;
        for (boolean isSecondary : List.of(false, true)) {
            List<ColumnStore> stores = allWindows.stream()
                    .filter(windows -> windows.getDefinition().isSecondary() == isSecondary)
                    .map(KeyWindows::getColumns)
                    .toList();
            double recordBytes = (double) stores.stream()
                    .mapToLong(store -> store.getRecords().getAllocatedBytes())
                    .sum();
            totalBytes += recordBytes;
            byteMillis += recordBytes
                    * stores.stream()
                            .mapToDouble(store -> (double) store.getLongestReplayedMillis())
                            .max()
                            .orElse(0);
        }
        return (long) (totalBytes / Math.max((double) MAX_PASS_MILLIS, byteMillis / Math.max(1, totalBytes)));
    }

    private Stream<KeyWindows> streamKeysWithTables() {
        return allWindows.stream()
                .filter(windows -> !windows.getColumns().getTables().isEmpty());
    }

    private Stream<CompleteSnapshot> streamSnapshots() {
        return streamKeysWithTables().map(windows -> windows.getColumns().completeSnapshot);
    }

    private long computeAllocatedBytes() {
        return allWindows.stream()
                .mapToLong(windows -> windows.getColumns().getStore().getAllocatedBytes())
                .sum();
    }

    /** The files with values for retries wait for a pass too, and a stream can write those without any input. */
    private long getPassInputBytes() {
        return Math.max(
                inputLog.getTotalBytes() - passStartBytes - passBytes,
                inputLog.getRetryValueBytes() - passStartRetryValueBytes);
    }

    private boolean isDue() {
        return !pendingKeys.isEmpty()
                && (getPassInputBytes() > INPUT_BYTES_PER_SNAPSHOT_BYTE * passBytes
                        || (timedBytes > passBytes
                                && (requiredBytesPerMillisecond == 0
                                        || inputLog.getInputBytes() < MAX_OVERDUE_INPUT_BYTES))
                        || (isOverdue && inputLog.getInputBytes() < MAX_OVERDUE_INPUT_BYTES));
    }
}
