package com.nivaro.velocity.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.server.archive.PartitionReader.GapException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose log always continues the requested entry, in the same epoch. */
final class PartitionReaderTest implements PartitionReader.Replicas {
    private static final int PAGE_BYTES = 10;

    private final AtomicLong freeBytes = new AtomicLong(100 * PAGE_BYTES);
    private final PartitionReader reader = new PartitionReader(this, () -> this.nowNanos, 0, freeBytes);
    private final List<Long> reportedOffsets = new ArrayList<>();
    private long nowNanos;
    private long minAppliedIndex;
    private Set<Integer> missingZoneIndexes = Set.of();
    private Duration latency = Duration.ZERO;
    private long appliedOffset = 1L << 31;
    private PositionStatus status = PositionStatus.KEPT;

    @Test
    void waitsForTheOnlyReplicaThatHasTheNextEntry() {
        missingZoneIndexes = Set.of(0, 1);
        latency = Duration.ofSeconds(1);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(reader::readBarrier).isInstanceOf(VelocityException.class);
        }
        assertThat(reader.readBarrier().appliedIndex()).isEqualTo(1);
    }

    @Test
    void reportsAGapOnceThatReplicaStaysSilentOrLacksTheEntryToo() {
        missingZoneIndexes = Set.of(0, 1);
        latency = Duration.ofDays(1);
        while (nowNanos < Duration.ofSeconds(24).toNanos()) {
            assertThatThrownBy(reader::readBarrier).isInstanceOf(VelocityException.class);
        }
        assertThatThrownBy(reader::readBarrier).isInstanceOf(GapException.class);

        reader.restartAt(new LogPosition(9, 0));
        missingZoneIndexes = Set.of(0, 1, 2);
        assertThatThrownBy(reader::readBarrier).isInstanceOf(GapException.class);
    }

    @Test
    void letsOnePartitionUseTheBufferOfAll() {
        var other = new PartitionReader(this, () -> nowNanos, 1, freeBytes);
        other.readBarrier();
        minAppliedIndex = 1000;
        reader.readBarrier();
        assertThat(other.isFull()).isTrue();

        assertThat(reader.takeSections()).hasSize(99);
        assertThat(other.isFull()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 1 << 20})
    void joinsNoOtherHistoryAndConfirmsNoDecisionUntilTheLossIsAccepted(long offsetStep) {
        long lostOffset = reader.readBarrier().appliedOffset();
        reader.readBarrier();
        assertThat(reportedOffsets).isEmpty();
        LogPosition end = reader.getEnd();

        appliedOffset += offsetStep;
        status = PositionStatus.LOST;
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(reader::readBarrier).hasMessageContaining("rollback of disks");
        }
        assertThat(reader.getEnd()).isEqualTo(end);
        reader.restartAt(end);
        assertThat(reader.readBarrier().appliedOffset()).isZero();
        assertThat(reader.getWitnessedOffset()).isEqualTo(lostOffset);

        status = PositionStatus.GIVEN_UP;
        assertThat(reader.readBarrier().appliedOffset()).isEqualTo(appliedOffset);
        assertThat(reader.getWitnessedOffset()).isEqualTo(appliedOffset);
        assertThat(reportedOffsets).containsExactly(lostOffset);
    }

    @Test
    void reportsAnOffsetThatAnAcceptanceCanCoverAfterARollbackOverManyRestarts() {
        reader.setWitnessedOffset(appliedOffset + 100 * Timelines.MIN_RESTART_GAP);
        status = PositionStatus.LOST;
        assertThatThrownBy(reader::readBarrier).hasMessageContaining("rollback of disks");

        assertThat(reportedOffsets).containsExactly(reader.getWitnessedOffset());
        assertThat(reader.getWitnessedOffset() - appliedOffset).isBetween(1L, 8 * Timelines.MIN_RESTART_GAP);
    }

    @Override
    public LogPage readLog(int zoneIndex, LogRequest request, Duration timeout) {
        boolean isMissing = missingZoneIndexes.contains(zoneIndex);
        if (!isMissing && latency.compareTo(timeout) > 0) {
            nowNanos += timeout.toNanos();
            throw new VelocityException(ErrorCode.NO_QUORUM, "no answer before the timeout");
        }
        long index = request.afterIndex() + 1;
        return new LogPage(
                isMissing ? LogPage.Status.MISSING : LogPage.Status.READ,
                new LogPage.Replica(Math.max(index, minAppliedIndex), appliedOffset, 0, 1, 7, 0, true),
                index,
                request.afterEpoch(),
                new byte[PAGE_BYTES]);
    }

    @Override
    public PositionStatus checkOffset(long offset, boolean reportsLoss, Duration timeout) {
        if (reportsLoss) {
            reportedOffsets.add(offset);
        }
        return status;
    }
}
