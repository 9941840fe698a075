package com.nivaro.velocity.raft.context;

/**
 * Timeouts and size limits of a replica. Safety depends on none of them.
 *
 * @param heartbeatNanos the interval of heartbeats, background freshness rounds and retransmissions
 * @param electionTimeoutNanos the shortest silence of the owner that starts an election; rank adds up to 40%
 * @param roundIntervalNanos the shortest interval between freshness rounds
 * @param commitDelayNanos how long after a message the commit index waits for another message to carry it
 * @param diskTimeoutNanos how long a write may stay unsynced, or wait for a lookup, before the replica gives up ownership
 * @param preferredOwnerDelayNanos how long the preferred owner must be healthy before it gets ownership back
 * @param voterSilenceNanos how long a voter must be silent before the replica records that; see {@code DiskConfirmation}
 */
public record RaftOptions(
        long heartbeatNanos,
        long electionTimeoutNanos,
        long roundIntervalNanos,
        long commitDelayNanos,
        long diskTimeoutNanos,
        long preferredOwnerDelayNanos,
        long voterSilenceNanos,
        SizeLimits sizeLimits) {
    public static final RaftOptions DEFAULTS = new RaftOptions(
            20_000_000,
            200_000_000,
            500_000,
            1_000_000,
            300_000_000,
            3_000_000_000L,
            60_000_000_000L,
            new SizeLimits(256 << 10, 2 << 20, 256 << 10, 8 << 20, 32 << 20));

    /**
     * Limits on payload bytes. One entry always passes, whatever its size.
     *
     * @param batchBytes entries in one message
     * @param inFlightBytes entries sent to one follower and not acknowledged
     * @param applyBytes entries applied in one poll
     * @param tailBytes applied entries kept in memory for lagging followers
     * @param backlogBytes unapplied entries at which a follower asks the owner to pause
     */
    public record SizeLimits(int batchBytes, int inFlightBytes, int applyBytes, int tailBytes, int backlogBytes) {
        /** A replica catches up in small steps, so that the other partitions of its disk wait less. */
        private static final int CATCH_UP_IN_FLIGHT_DIVISOR = 4;

        /** Returns these limits, lowered so that one replica's entries take about {@code memoryBytes} at most. */
        public SizeLimits fitToMemory(long memoryBytes) {
            int fittedTailBytes = (int) Math.min(tailBytes, memoryBytes / 4);
            int fittedInFlightBytes = (int) Math.min(inFlightBytes, memoryBytes / 8);
            // Entries in flight count twice: beyond the backlog, and until they are durable.
            long fittedBacklogBytes = memoryBytes - fittedTailBytes - 2L * fittedInFlightBytes;
            return new SizeLimits(
                    Math.min(batchBytes, fittedInFlightBytes), fittedInFlightBytes, applyBytes, fittedTailBytes, (int)
                            Math.min(backlogBytes, fittedBacklogBytes));
        }

        /** Returns the size of unapplied entries beyond which durable ones leave memory. */
        public long getMaxResidentBytes() {
            return (long) backlogBytes + inFlightBytes;
        }

        /** Returns the size of unapplied entries at which a replica that no commit waits for asks the owner to pause. */
        public int getCatchUpBacklogBytes() {
            return getInFlightBytes(true);
        }

        public int getInFlightBytes(boolean isCatchingUp) {
            return isCatchingUp ? Math.ceilDiv(inFlightBytes, CATCH_UP_IN_FLIGHT_DIVISOR) : inFlightBytes;
        }
    }

    public RaftOptions withSizeLimits(SizeLimits limits) {
        return new RaftOptions(
                heartbeatNanos,
                electionTimeoutNanos,
                roundIntervalNanos,
                commitDelayNanos,
                diskTimeoutNanos,
                preferredOwnerDelayNanos,
                voterSilenceNanos,
                limits);
    }

    public RaftOptions withPreferredOwnerDelayNanos(long delayNanos) {
        return new RaftOptions(
                heartbeatNanos,
                electionTimeoutNanos,
                roundIntervalNanos,
                commitDelayNanos,
                diskTimeoutNanos,
                delayNanos,
                voterSilenceNanos,
                sizeLimits);
    }

    public RaftOptions withVoterSilenceNanos(long silenceNanos) {
        return new RaftOptions(
                heartbeatNanos,
                electionTimeoutNanos,
                roundIntervalNanos,
                commitDelayNanos,
                diskTimeoutNanos,
                preferredOwnerDelayNanos,
                silenceNanos,
                sizeLimits);
    }
}
