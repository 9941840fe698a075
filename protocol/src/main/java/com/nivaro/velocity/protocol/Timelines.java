package com.nivaro.velocity.protocol;

/**
 * Keeps a partition's numbers rising when an operator accepts data loss. The partition then continues from an earlier
 * state in a new timeline, whose epochs, offsets and delta sequence numbers all exceed those that were lost. A timeline
 * that starts because epochs grew by themselves is harmless. See {@code journal/design/robustness.md}.
 */
public final class Timelines {
    public static final long EPOCHS_PER_TIMELINE = 1_000_000;

    /** A lost history must have had fewer commands than half of this, which is over half a year at 250,000 per second. */
    private static final long MAX_LOST_COMMANDS = 1L << 43;

    /** A timeline's first offset is less than this above its base. */
    public static final long MAX_START_OFFSET = MAX_LOST_COMMANDS / 2;

    /** Exceeds the commands that an owner can have uncommitted: 32,768 writes, and 16 MiB of deltas. */
    private static final long OFFSETS_PER_EPOCH = 1L << 20;

    /** Offsets that are closer are of one epoch, unless a lost history and its successor have skipped alike by chance. */
    public static final long MIN_FORK_DISTANCE = OFFSETS_PER_EPOCH / 2;

    /** Exceeds the offsets that a rollback of two disks can lose: 1,024 elections, or over an hour at 250,000 per second. */
    public static final long MIN_RESTART_GAP = 1L << 30;

    /** Skips end at this offset within a timeline, which leaves 2^41 offsets for commands and elections. */
    private static final long MAX_SKIP_TARGET = MAX_START_OFFSET + MAX_START_OFFSET / 2;

    /** The last part of that room, which is for about 700 restarts. Reported offsets can be invented, so none takes it. */
    private static final long RESERVED_SKIP_OFFSETS = 1L << 40;

    private Timelines() {}

    /** Returns whether a restart or accepted data loss, and not an election alone, explains a gap between two offsets. */
    public static boolean isRestartGap(long lastOffset, long nextOffset) {
        return nextOffset - lastOffset >= MIN_RESTART_GAP;
    }

    /** Returns whether the timeline of {@code offset} has room to continue at {@code targetOffset}. */
    public static boolean canSkip(long offset, long targetOffset) {
        return targetOffset - getBaseOffset(offset) <= MAX_SKIP_TARGET;
    }

    /**
     * Returns the offset to log when a caller reports {@code reportedOffset} as lost to a partition at {@code offset}. One
     * whose skip would take the room of later restarts is replaced by one that is as lost, but causes no skip.
     */
    public static long limitReportedOffset(long offset, long reportedOffset) {
        long endOffset = getBaseOffset(offset) + MAX_SKIP_TARGET;
        return reportedOffset > offset && reportedOffset > endOffset - RESERVED_SKIP_OFFSETS
                ? Math.max(reportedOffset, endOffset)
                : reportedOffset;
    }

    /** Returns the lowest offset that the timeline of {@code offset} can have; 0 before any accepted data loss. */
    public static long getBaseOffset(long offset) {
        return offset & -2 * MAX_LOST_COMMANDS;
    }

    public static boolean isInEarlierTimeline(long offset, long otherOffset) {
        return offset < getBaseOffset(otherOffset);
    }

    /** Returns how many offsets are skipped between a command of {@code previousEpoch} and one of {@code epoch}. */
    public static long getOffsetGap(long previousEpoch, long epoch) {
        return (epoch / EPOCHS_PER_TIMELINE - previousEpoch / EPOCHS_PER_TIMELINE) * 2 * MAX_LOST_COMMANDS;
    }

    /**
     * Returns how many offsets the second feature level skips between two epochs of one timeline. The commands of {@code
     * epoch} so share no offset with the uncommitted ones of an earlier owner, which accepted data loss can keep instead.
     */
    public static long getElectionOffsetGap(long previousEpoch, long epoch) {
        return getOffsetGap(previousEpoch, epoch) > 0 ? 0 : (epoch - Math.max(previousEpoch, 1)) * OFFSETS_PER_EPOCH;
    }

    /** Returns the first epoch of the timeline that has produced the delta with this {@code sequence} number. */
    public static long getFirstEpoch(long sequence) {
        return sequence / (2 * MAX_LOST_COMMANDS) * EPOCHS_PER_TIMELINE;
    }

    /** Returns what is added to the sequence numbers of the deltas that the command at {@code offset} produces. */
    public static long getSequenceBase(long offset) {
        return offset & -MAX_LOST_COMMANDS;
    }
}
