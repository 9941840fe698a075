package com.nivaro.velocity.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.server.archive.PartitionReader.GapException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose log always continues the requested entry, in the same epoch. */
final class PartitionReaderTest implements PartitionReader.Replicas {
    private final PartitionReader reader = new PartitionReader(this, () -> this.nowNanos, 0, Long.MAX_VALUE);
    private final List<Long> checkedOffsets = new ArrayList<>();
    private long nowNanos;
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

    @ParameterizedTest
    @ValueSource(longs = {-1, 1 << 20})
    void joinsNoOtherHistoryAndConfirmsNoDecisionUntilTheLossIsAccepted(long offsetStep) {
        long lostOffset = reader.readBarrier().appliedOffset();
        reader.readBarrier();
        assertThat(checkedOffsets).isEmpty();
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
        assertThat(checkedOffsets).containsOnly(lostOffset);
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
                new LogPage.Replica(index, appliedOffset, 0, 1, 7, 0, true),
                index,
                request.afterEpoch(),
                new byte[0]);
    }

    @Override
    public PositionStatus checkOffset(long offset, Duration timeout) {
        checkedOffsets.add(offset);
        return status;
    }
}
