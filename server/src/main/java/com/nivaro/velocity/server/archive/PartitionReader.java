package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.archive.LogSection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one partition's log from any of its replicas, and holds the entries until they are archived. One thread uses it at a time. */
final class PartitionReader {
    /** Doubles while no replica answers, so that a paused one is left soon, and slow ones still serve. */
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(400);

    private static final int MAX_TIMEOUT_EXPONENT = 4;

    /** How long the only replica that may have the next entry can fail before that counts as lost. It outlasts a pause or a restart. */
    private static final Duration LAST_REPLICA_TIMEOUT = Duration.ofSeconds(30);

    private static final long NO_INDEX = -1;

    /** A restart skips a random number of offsets, so two histories are further apart than this, and two pages of one rarely are. */
    private static final long MAX_UNCHECKED_OFFSET_STEP = 1L << 18;

    /** A partition skips past a reported offset only if that is near, and an acceptance covers no other. Every offset beyond its end is lost alike. */
    private static final long MAX_REPORTED_LEAD = 4 * Timelines.MIN_RESTART_GAP;

    /** No replica can continue the entries that have been read. */
    static final class GapException extends RuntimeException {
        private static final long serialVersionUID = 1;

        GapException(String message) {
            super(message);
        }
    }

    /** The replicas of the partition. Each call throws {@link VelocityException} if it gets no answer. */
    interface Replicas {
        LogPage readLog(int zoneIndex, LogRequest request, Duration timeout);

        /** With {@code reportsLoss}, a lost offset also stops the partition's decisions. */
        PositionStatus checkOffset(long offset, boolean reportsLoss, Duration timeout);
    }

    private final Replicas replicas;
    private final LongSupplier nanoClock;
    private final int partition;

    /** What all partitions may still buffer. It is shared, because one partition can have most of the writes. */
    private final AtomicLong freeBytes;

    private List<LogSection> sections = new ArrayList<>();
    private long bufferedBytes;
    private LogPosition end = LogPosition.START;
    private int zoneIndex;
    private int failureCount;

    /** Two replicas have lacked the entry after this index since {@link #missingSinceNanos}. */
    private long missingAfterIndex = NO_INDEX;

    private long missingSinceNanos;

    /** The highest offset that a replica has shown, or 0. Indexes and epochs repeat after a rollback of disks, but offsets do not. */
    private long seenOffset;

    private boolean needsOffsetCheck;

    /** A seen offset whose loss no operator has accepted yet, or 0. */
    private long lostOffset;

    /** Is thrown until the next restart, because the failure of another partition can hide it. */
    private @Nullable GapException lossOfOffset;

    PartitionReader(Replicas replicas, LongSupplier nanoClock, int partition, AtomicLong freeBytes) {
        this.replicas = replicas;
        this.nanoClock = nanoClock;
        this.partition = partition;
        this.freeBytes = freeBytes;
        zoneIndex = partition % ClusterLayout.ZONE_COUNT;
    }

    LogPosition getEnd() {
        return end;
    }

    boolean isFull() {
        return freeBytes.get() <= 0;
    }

    /** Discards the buffered entries, and continues after {@code position}. */
    void restartAt(LogPosition position) {
        takeSections();
        end = position;
        lossOfOffset = null;
    }

    /** Returns the offset that the next follower must check. */
    long getWitnessedOffset() {
        return lostOffset > 0 ? lostOffset : seenOffset;
    }

    void setWitnessedOffset(long offset) {
        seenOffset = offset;
        needsOffsetCheck = true;
    }

    List<LogSection> takeSections() {
        List<LogSection> taken = sections;
        sections = new ArrayList<>();
        freeBytes.addAndGet(bufferedBytes);
        bufferedBytes = 0;
        return taken;
    }

    /** Returns the applied position of a current replica, and reads no entry. */
    LogPage readStart() {
        return readFromAnyReplica(true);
    }

    /**
     * Returns a replica's state after a freshness round. The entries are read through its applied index, unless the buffer fills first.
     * Its offset is 0 while a loss is not accepted, because a decision that waits for the archive may repeat a lost one.
     *
     * @throws VelocityException if no replica answers
     */
    LogPage.Replica readBarrier() {
        if (lossOfOffset != null) {
            throw lossOfOffset;
        }
        LogPage.Replica replica = readFromAnyReplica(false).replica();
        if (lostOffset > 0
                && replicas.checkOffset(lostOffset, /* reportsLoss= */ false, computeTimeout())
                        != PositionStatus.LOST) {
            lostOffset = 0;
        }
        return lostOffset == 0
                ? replica
                : new LogPage.Replica(
                        replica.appliedIndex(),
                        0,
                        replica.timeMillis(),
                        replica.schemaRevision(),
                        replica.archiveId(),
                        replica.restoredFence(),
                        false);
    }

    private LogPage readFromAnyReplica(boolean isStart) {
        VelocityException failure = new VelocityException(ErrorCode.NO_QUORUM, "no replica has the next entry");
        int missingCount = 0;
        for (int count = 0; count < ClusterLayout.ZONE_COUNT; count++) {
            try {
                LogPage page = isStart ? requestPage(LogRequest.START) : readPages();
                if (page != null) {
                    failureCount = 0;
                    missingAfterIndex = NO_INDEX;
                    return page;
                }
                missingCount++;
            } catch (VelocityException refusal) {
                failure = refusal;
                needsOffsetCheck = true;
            }
            zoneIndex = (zoneIndex + 1) % ClusterLayout.ZONE_COUNT;
        }
        if (missingCount == ClusterLayout.ZONE_COUNT
                || (missingCount == ClusterLayout.ZONE_COUNT - 1 && hasLastReplicaTimedOut())) {
            throw new GapException("the replicas of partition=%s no longer have the entries after index=%s"
                    .formatted(partition, end.index()));
        }
        failureCount++;
        throw new VelocityException(
                failure.getCode(),
                "cannot read the log of partition=%s: %s".formatted(partition, failure.getMessage()));
    }

    /** Also requires an attempt with the longest timeout, because this process may have been the one that was paused. */
    private boolean hasLastReplicaTimedOut() {
        if (missingAfterIndex != end.index()) {
            missingAfterIndex = end.index();
            missingSinceNanos = nanoClock.getAsLong();
        }
        return failureCount >= MAX_TIMEOUT_EXPONENT
                && nanoClock.getAsLong() - missingSinceNanos >= LAST_REPLICA_TIMEOUT.toNanos();
    }

    /** Returns the first page, or null if the replica lacks an entry. */
    private @Nullable LogPage readPages() {
        LogPage first = null;
        do {
            LogPage page = requestPage(new LogRequest(
                    first == null ? LogRequest.Mode.BARRIER : LogRequest.Mode.CONTINUE, end.index(), end.epoch()));
            requireSeenOffset(page.replica().appliedOffset());
            if (page.status() == LogPage.Status.MISSING) {
                return null;
            }
            // A base that is being taken could have lost entries which this log never gets.
            if (page.status() == LogPage.Status.DIVERGED
                    || page.lastEpoch() / Timelines.EPOCHS_PER_TIMELINE
                            != end.epoch() / Timelines.EPOCHS_PER_TIMELINE) {
                throw new GapException("partition=%s has lost data".formatted(partition));
            }
            if (page.lastIndex() > end.index()) {
                sections.add(new LogSection(partition, end.index(), page.lastIndex(), page.entries()));
                bufferedBytes += page.entries().length;
                freeBytes.addAndGet(-page.entries().length);
                end = new LogPosition(page.lastIndex(), page.lastEpoch());
            }
            first = first == null ? page : first;
        } while (end.index() < first.replica().appliedIndex() && !isFull());
        return first;
    }

    /** Throws unless the history that has reached {@code offset} contains everything that was seen before. */
    private void requireSeenOffset(long offset) {
        long previousOffset = Math.min(seenOffset, offset + MAX_REPORTED_LEAD);
        boolean isContinuous =
                !needsOffsetCheck && offset >= previousOffset && offset - previousOffset < MAX_UNCHECKED_OFFSET_STEP;
        PositionStatus status = previousOffset == 0 || isContinuous
                ? PositionStatus.KEPT
                : replicas.checkOffset(previousOffset, /* reportsLoss= */ true, computeTimeout());
        needsOffsetCheck = false;
        seenOffset = status == PositionStatus.KEPT ? Math.max(previousOffset, offset) : offset;
        if (status == PositionStatus.LOST) {
            lostOffset = previousOffset;
        }
        if (status != PositionStatus.KEPT) {
            lossOfOffset = new GapException("partition=%s has lost data%s"
                    .formatted(
                            partition,
                            status == PositionStatus.LOST
                                    ? ", as after a rollback of disks, and refuses decisions until `velocity restore accept`"
                                    : ""));
            throw lossOfOffset;
        }
    }

    private LogPage requestPage(LogRequest request) {
        return replicas.readLog(zoneIndex, request, computeTimeout());
    }

    private Duration computeTimeout() {
        return MIN_TIMEOUT.multipliedBy(1L << Math.min(failureCount, MAX_TIMEOUT_EXPONENT));
    }
}
