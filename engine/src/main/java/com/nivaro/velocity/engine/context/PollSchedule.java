package com.nivaro.velocity.engine.context;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Selects the replicas that a shard polls: those with input or a due deadline. It holds one element per partition in flat
 * arrays, so that an idle replica costs no cache miss. Measurements: {@code journal/design/spare-partitions.md}.
 */
public final class PollSchedule {
    /** Covers an election, and the first commit of its winner. */
    private static final long OWNER_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A shard runs the periodic work of about one replica in this time, however many it has. */
    private static final long MAINTENANCE_NANOS_PER_REPLICA = TimeUnit.MICROSECONDS.toNanos(300);

    private final boolean[] isPollRequested;
    private final long[] deadlineNanos;
    private final long[] maintenanceNanos;
    private int replicaCount;
    private long ownerChangeEndNanos = Instants.NEVER;

    PollSchedule(int partitionCount) {
        isPollRequested = new boolean[partitionCount];
        deadlineNanos = new long[partitionCount];
        maintenanceNanos = new long[partitionCount];
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public void setReplicaCount(int count) {
        replicaCount = count;
        requestAllPolls();
    }

    /** Includes the replica in the shard's next poll, but does not make that poll due. */
    public void requestPoll(int partition) {
        isPollRequested[partition] = true;
    }

    /** As {@link #requestPoll}, and that poll also runs the replica's checkpoints, comparisons and expiry. */
    public void requestMaintenance(int partition) {
        isPollRequested[partition] = true;
        maintenanceNanos[partition] = Instants.NEVER;
    }

    /** Calls {@link #requestMaintenance} for every replica, after a change of something that they share. */
    public void requestAllPolls() {
        Arrays.fill(isPollRequested, true);
        Arrays.fill(maintenanceNanos, Instants.NEVER);
    }

    public boolean isPollDue(int partition, long nowNanos) {
        return isPollRequested[partition] || nowNanos >= deadlineNanos[partition];
    }

    public void clearRequest(int partition) {
        isPollRequested[partition] = false;
    }

    public void setDeadline(int partition, long nanos) {
        deadlineNanos[partition] = nanos;
    }

    public long getDeadlineNanos(int partition) {
        return deadlineNanos[partition];
    }

    /** Returns whether the replica's periodic work is due. That needs no deadline, because every heartbeat is a poll. */
    public boolean tryStartMaintenance(int partition, long nowNanos) {
        if (nowNanos < maintenanceNanos[partition]) {
            return false;
        }
        maintenanceNanos[partition] = nowNanos + replicaCount * MAINTENANCE_NANOS_PER_REPLICA;
        return true;
    }

    public void recordOwnerChange(long nowNanos) {
        ownerChangeEndNanos = nowNanos + OWNER_CHANGE_NANOS;
    }

    public boolean isChangingOwner(long nowNanos) {
        return nowNanos < ownerChangeEndNanos;
    }
}
