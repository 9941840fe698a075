package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.PollSchedule;
import com.nivaro.velocity.engine.read.SecondaryKeyReader;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicas of a shard, and the removed ones whose files are still in use. */
final class ReplicaSet implements AutoCloseable {
    private record Removal(Replica replica, Runnable onClosed) {}

    private final List<Replica> replicas = new ArrayList<>();
    private final @Nullable Replica[] replicasByPartition;
    private final List<Removal> removals = new ArrayList<>();
    private final List<Replica> polledReplicas = new ArrayList<>();
    private final PollSchedule schedule;
    private int[] partitions = {};

    ReplicaSet(int partitionCount, PollSchedule schedule) {
        this.schedule = schedule;
        replicasByPartition = new Replica[partitionCount];
    }

    /** Returns the replicas in the order of their partitions. The caller must not change the list. */
    List<Replica> getAll() {
        return replicas;
    }

    int[] getPartitions() {
        return partitions;
    }

    /** The caller may pass input to the replica, so it is part of the next poll. */
    @Nullable
    Replica findReplica(int partition) {
        Replica replica = partition < replicasByPartition.length ? replicasByPartition[partition] : null;
        if (replica != null) {
            schedule.requestPoll(partition);
        }
        return replica;
    }

    /** A reader changes nothing, so the replica needs no poll. */
    @Nullable
    SecondaryKeyReader findSecondaryKeyReader(int partition) {
        Replica replica = replicasByPartition[partition];
        return replica == null ? null : replica.getReads().findSecondaryKeyReader();
    }

    /** Throws {@link ErrorCode#WRONG_SHARD} if there is none. */
    Replica getReplica(int partition) {
        Replica replica = findReplica(partition);
        if (replica == null) {
            throw new VelocityException(
                    ErrorCode.WRONG_SHARD, "this shard holds no replica of partition=%s".formatted(partition));
        }
        return replica;
    }

    void addReplica(Replica replica) {
        if (replicasByPartition[replica.getPartition()] != null) {
            throw new IllegalStateException(
                    "partition=%s already has a replica here".formatted(replica.getPartition()));
        }
        replicasByPartition[replica.getPartition()] = replica;
        replicas.add(replica);
        replicas.sort(Comparator.comparingInt(Replica::getPartition));
        updatePartitions();
    }

    void removeReplica(int partition, Runnable onClosed) {
        Replica replica = replicasByPartition[partition];
        if (replica == null) {
            throw new IllegalStateException("partition=%s has no replica here".formatted(partition));
        }
        replicasByPartition[partition] = null;
        replicas.remove(replica);
        updatePartitions();
        replica.beginRemoval();
        removals.add(new Removal(replica, onClosed));
    }

    /** Selects the replicas that have input or a due deadline, and lets them write what their peers and the log wait for. */
    void beginPolls(long nowNanos) {
        for (int partition : partitions) {
            if (schedule.isPollDue(partition, nowNanos)) {
                Replica replica = Objects.requireNonNull(replicasByPartition[partition]);
                replica.beginPoll(nowNanos);
                schedule.clearRequest(partition);
                polledReplicas.add(replica);
            }
        }
    }

    /** Does the other work of the selected replicas, and returns the next deadline of any replica. */
    long finishPolls(long nowNanos) {
        for (Replica replica : polledReplicas) {
            schedule.setDeadline(replica.getPartition(), replica.finishPoll(nowNanos));
            if (replica.waitsForShard()) {
                schedule.requestPoll(replica.getPartition());
            }
        }
        polledReplicas.clear();
        long deadline = Long.MAX_VALUE;
        for (int partition : partitions) {
            deadline = Math.min(deadline, schedule.getDeadlineNanos(partition));
        }
        return deadline;
    }

    /** Closes the removed replicas whose storage has become idle. */
    void closeRemovedReplicas() {
        if (removals.isEmpty()) {
            return;
        }
        for (Removal removal : List.copyOf(removals)) {
            if (removal.replica().isStorageIdle()) {
                removals.remove(removal);
                removal.replica().close();
                removal.onClosed().run();
            }
        }
    }

    @Override
    public void close() {
        replicas.forEach(Replica::close);
        removals.forEach(removal -> removal.replica().close());
    }

    private void updatePartitions() {
        partitions = replicas.stream().mapToInt(Replica::getPartition).toArray();
        schedule.setReplicaCount(partitions.length);
    }
}
