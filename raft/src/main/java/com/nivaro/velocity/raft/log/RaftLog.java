package com.nivaro.velocity.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's entries and their commit, apply and durability cursors.
 *
 * <p>The log starts after a base, the checkpoint that was recovered or installed last. Stored entries at or before the
 * base are never used: the checkpoint may have overtaken them before their replacements were durable. Memory holds
 * every entry that is not yet durable, a bounded part of the unapplied ones, and a bounded tail of the others.
 */
public final class RaftLog {
    /** The result of {@link #merge}. */
    public enum MergeResult {
        ACCEPTED,
        /** The batch does not continue this log. */
        REJECTED,
        /** The batch contradicts a committed entry. */
        DIVERGED,
        /** The batch replaces entries that may not be discarded yet. The log is unchanged. */
        DEFERRED
    }

    private static final int INITIAL_CAPACITY = 64;

    public final ConfigurationHistory configurations;

    private final LogStorage storage;
    private final WriteTracker writes;
    private final int maxTailBytes;
    private final TreeMap<Long, Long> epochByFirstIndex = new TreeMap<>();
    private @Nullable LogEntry[] entries = new LogEntry[INITIAL_CAPACITY];
    private long[] writeSequences = new long[INITIAL_CAPACITY];

    /** What each entry counts in {@link #unappliedBytes}, also after it has left memory. */
    private int[] sizes = new int[INITIAL_CAPACITY];

    private long baseIndex;
    private long firstMemoryIndex;
    private long lastIndex;
    private long lastEpoch;
    /** The entries from here to the last are known to have {@link #lastEpoch}. */
    private long lastEpochIndex;

    private long durableIndex;
    private long commitIndex;
    private long appliedIndex;
    private long unappliedBytes;
    private long residentUnappliedBytes;
    private long tailBytes;

    /** {@link #evictUnappliedEntries} has considered the entries through this index. */
    private long evictionIndex;

    public RaftLog(
            RecoveryPoint checkpoint,
            List<LogEntry> recovered,
            ConfigurationHistory configurations,
            LogStorage storage,
            WriteTracker writes,
            int maxTailBytes) {
        this.configurations = configurations;
        this.storage = storage;
        this.writes = writes;
        this.maxTailBytes = maxTailBytes;
        startAt(checkpoint);
        for (LogEntry entry : recovered) {
            if (entry.index() > baseIndex) {
                // A lower epoch is left over from a crash between the installation of a checkpoint and resetLog.
                if (entry.epoch() < lastEpoch) {
                    break;
                }
                while (entry.isGap() && lastIndex + 1 < entry.index()) {
                    addToMemory(LogEntry.createGap(lastIndex + 1, entry.epoch()), 0);
                }
                addToMemory(entry, 0);
            }
        }
        durableIndex = lastIndex;
        if (baseIndex > 0 && lastIndex == baseIndex) {
            writes.recordWrite(storage.resetLog(baseIndex, lastEpoch));
        }
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getFirstMemoryIndex() {
        return firstMemoryIndex;
    }

    /** Returns whether the entry at {@code index} is in memory. */
    public boolean isResident(long index) {
        return index >= firstMemoryIndex && index <= lastIndex && entries[getSlot(index)] != null;
    }

    /** Returns whether {@code entry}, which was read from storage, is in this log. */
    public boolean containsEntry(LogEntry entry) {
        return entry.index() > baseIndex && entry.index() <= lastIndex && getEpoch(entry.index()) == entry.epoch();
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getUnappliedBytes() {
        return unappliedBytes;
    }

    public LogPosition getLastPosition() {
        return new LogPosition(lastIndex, lastEpoch);
    }

    public LogPosition getDurablePosition() {
        return getPosition(durableIndex);
    }

    /** Returns the position of {@code index}, which is from the base to the last index. */
    public LogPosition getPosition(long index) {
        return new LogPosition(index, getEpoch(index));
    }

    /** Returns the last index at which this log can match one that holds {@code other}; below the base if unknown. */
    public long findPossibleMatch(LogPosition other) {
        long index = Math.min(other.index(), lastIndex);
        while (index >= baseIndex && getEpoch(index) > other.epoch()) {
            index = findEpochRun(index).getKey() - 1;
        }
        return index;
    }

    /** Returns this log's last entry that may match a log that holds {@code other}. */
    public LogPosition findHint(LogPosition other) {
        return getPosition(Math.max(commitIndex, findPossibleMatch(other)));
    }

    /** Returns entries in memory up to {@code maxIndex}: at least one, then as many as fit {@code maxBytes}. */
    public List<LogEntry> listEntries(long firstIndex, long maxIndex, int maxBytes) {
        List<LogEntry> result = new ArrayList<>();
        long byteCount = 0;
        for (long index = firstIndex; index <= maxIndex && isResident(index); index++) {
            LogEntry entry = getEntry(index);
            byteCount += entry.payload().length;
            if (byteCount > maxBytes && index > firstIndex) {
                break;
            }
            result.add(entry);
        }
        return result;
    }

    public void append(LogEntry entry) {
        addToMemory(entry, writes.recordWrite(storage.appendEntry(entry)));
    }

    /** Adds the entries of {@code batch} that are new, replacing a suffix that conflicts with them if {@code canTruncate}. */
    public MergeResult merge(EntryBatch batch, BooleanSupplier canTruncate) {
        LogPosition previous = batch.previous();
        if (previous.index() > lastIndex) {
            return MergeResult.REJECTED;
        }
        if (conflictsWith(previous.index(), previous.epoch())) {
            return previous.index() <= commitIndex ? MergeResult.DIVERGED : MergeResult.REJECTED;
        }
        for (LogEntry entry : batch.entries()) {
            if (entry.index() <= lastIndex && conflictsWith(entry.index(), entry.epoch())) {
                if (entry.index() <= commitIndex) {
                    return MergeResult.DIVERGED;
                }
                if (!canTruncate.getAsBoolean()) {
                    return MergeResult.DEFERRED;
                }
                truncateFrom(entry.index());
            }
            if (entry.index() > lastIndex) {
                append(entry);
            }
        }
        return MergeResult.ACCEPTED;
    }

    public void advanceDurableIndex() {
        while (durableIndex < lastIndex && writes.isDurable(writeSequences[getSlot(durableIndex + 1)])) {
            durableIndex++;
        }
    }

    public void advanceCommitIndex(long index) {
        if (index > lastIndex) {
            throw new IllegalStateException("commitIndex=%s exceeds lastIndex=%s".formatted(index, lastIndex));
        }
        commitIndex = Math.max(commitIndex, index);
    }

    /** Marks the next committed entry, which is in memory, as applied, and returns it. */
    public LogEntry takeNextToApply() {
        LogEntry entry = getEntry(appliedIndex + 1);
        advanceAppliedIndex();
        return entry;
    }

    /** Drops the applied entries beyond the limit, and those before {@code peerNeededIndex}, so that most die young. */
    public void trimTail(long peerNeededIndex) {
        while ((tailBytes > maxTailBytes || firstMemoryIndex < peerNeededIndex)
                && firstMemoryIndex <= Math.min(appliedIndex, durableIndex)) {
            tailBytes -= getResidentBytes(firstMemoryIndex);
            entries[getSlot(firstMemoryIndex++)] = null;
        }
    }

    /** Drops the entries that have become durable since the last call, while the unapplied ones exceed {@code maxBytes}. */
    public void evictUnappliedEntries(long maxBytes) {
        for (long index = Math.max(evictionIndex, appliedIndex) + 1;
                index <= durableIndex && residentUnappliedBytes > maxBytes;
                index++) {
            residentUnappliedBytes -= getResidentBytes(index);
            entries[getSlot(index)] = null;
        }
        evictionIndex = durableIndex;
    }

    /** Takes an unapplied entry that was read from storage back into memory, unless it has been replaced. */
    public void restoreEntry(LogEntry entry) {
        if (entry.index() > appliedIndex && containsEntry(entry) && !isResident(entry.index())) {
            int slot = getSlot(entry.index());
            unappliedBytes += entry.getMemoryBytes() - sizes[slot];
            residentUnappliedBytes += entry.getMemoryBytes();
            entries[slot] = entry;
            sizes[slot] = entry.getMemoryBytes();
        }
    }

    /** Continues from a peer's checkpoint. Entries that follow it are kept: they may have been acknowledged. */
    public void installCheckpoint(RecoveryPoint point) {
        if (point.index() < appliedIndex) {
            throw new IllegalStateException(
                    "checkpoint index=%s is before appliedIndex=%s".formatted(point.index(), appliedIndex));
        }
        if (point.index() <= lastIndex && !conflictsWith(point.index(), point.epoch())) {
            advanceCommitIndex(point.index());
            while (appliedIndex < point.index()) {
                advanceAppliedIndex();
            }
        } else {
            startAt(point);
            writes.recordWrite(storage.resetLog(point.index(), point.epoch()));
        }
    }

    private void advanceAppliedIndex() {
        appliedIndex++;
        unappliedBytes -= sizes[getSlot(appliedIndex)];
        residentUnappliedBytes -= getResidentBytes(appliedIndex);
        tailBytes += getResidentBytes(appliedIndex);
    }

    private void startAt(RecoveryPoint point) {
        sizes = new int[INITIAL_CAPACITY];
        entries = new LogEntry[INITIAL_CAPACITY];
        writeSequences = new long[INITIAL_CAPACITY];
        baseIndex = point.index();
        firstMemoryIndex = baseIndex + 1;
        lastIndex = baseIndex;
        lastEpoch = point.epoch();
        lastEpochIndex = baseIndex;
        durableIndex = baseIndex;
        commitIndex = baseIndex;
        appliedIndex = baseIndex;
        unappliedBytes = 0;
        residentUnappliedBytes = 0;
        evictionIndex = baseIndex;
        tailBytes = 0;
        epochByFirstIndex.clear();
        epochByFirstIndex.put(baseIndex, lastEpoch);
        configurations.startAt(point);
    }

    private boolean conflictsWith(long index, long epoch) {
        return index >= baseIndex && getEpoch(index) != epoch;
    }

    private long getEpoch(long index) {
        if (index >= lastEpochIndex) {
            return lastEpoch;
        }
        return isResident(index) ? getEntry(index).epoch() : findEpochRun(index).getValue();
    }

    private Map.Entry<Long, Long> findEpochRun(long index) {
        return Objects.requireNonNull(epochByFirstIndex.floorEntry(index));
    }

    private void addToMemory(LogEntry entry, long writeSequence) {
        if (entry.index() != lastIndex + 1 || entry.epoch() < lastEpoch) {
            throw new IllegalStateException("entry index=%s epoch=%s does not follow lastIndex=%s lastEpoch=%s"
                    .formatted(entry.index(), entry.epoch(), lastIndex, lastEpoch));
        }
        if (entry.index() - firstMemoryIndex == entries.length) {
            doubleCapacity();
        }
        if (entry.epoch() != lastEpoch) {
            epochByFirstIndex.put(entry.index(), entry.epoch());
            lastEpochIndex = entry.index();
        }
        if (!entry.isGap() && entry.isConfiguration()) {
            configurations.addEntry(entry, appliedIndex);
        }
        lastIndex = entry.index();
        lastEpoch = entry.epoch();
        entries[getSlot(lastIndex)] = entry.isGap() ? null : entry;
        writeSequences[getSlot(lastIndex)] = writeSequence;
        sizes[getSlot(lastIndex)] = entry.getMemoryBytes();
        unappliedBytes += entry.getMemoryBytes();
        residentUnappliedBytes += getResidentBytes(lastIndex);
    }

    private void truncateFrom(long index) {
        lastEpoch = getEpoch(index - 1);
        lastEpochIndex = index - 1;
        while (lastIndex >= index) {
            unappliedBytes -= sizes[getSlot(lastIndex)];
            residentUnappliedBytes -= getResidentBytes(lastIndex);
            entries[getSlot(lastIndex--)] = null;
        }
        durableIndex = Math.min(durableIndex, lastIndex);
        evictionIndex = Math.min(evictionIndex, lastIndex);
        epochByFirstIndex.tailMap(index).clear();
        configurations.truncateFrom(index);
    }

    private void doubleCapacity() {
        @Nullable LogEntry[] newEntries = new LogEntry[2 * entries.length];
        long[] newSequences = new long[newEntries.length];
        int[] newSizes = new int[newEntries.length];
        for (long index = firstMemoryIndex; index <= lastIndex; index++) {
            int slot = (int) (index & (newEntries.length - 1));
            newEntries[slot] = entries[getSlot(index)];
            newSequences[slot] = writeSequences[getSlot(index)];
            newSizes[slot] = sizes[getSlot(index)];
        }
        entries = newEntries;
        writeSequences = newSequences;
        sizes = newSizes;
    }

    private LogEntry getEntry(long index) {
        return Objects.requireNonNull(entries[getSlot(index)]);
    }

    private int getSlot(long index) {
        return (int) (index & (entries.length - 1));
    }

    private int getResidentBytes(long index) {
        return entries[getSlot(index)] == null ? 0 : sizes[getSlot(index)];
    }
}
