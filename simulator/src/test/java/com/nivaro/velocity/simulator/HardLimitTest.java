package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.simulator.cluster.ClusterObserver;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Network;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Sends 500 authorizations for one card to the stream {@code limits}, and replays their outcomes in log order. */
class HardLimitTest {
    private static final int AUTHORIZATION_COUNT = 500;
    private static final long LIMIT = 10_000;
    private static final long ATTEMPT_TIMEOUT_MILLIS = 300;

    private record Outcome(long offset, long amount, String reason, long available) {}

    @Test
    void sharesCommitsBetweenAuthorizationsOfOneCard() {
        try (Run run = new Run(1, EngineOptions.DEFAULTS)) {
            run.entryCount = 0;
            run.startAuthorizations(1);
            run.checkOutcomes();
            assertThat(run.entryCount).isLessThan(10);
        }
    }

    @Test
    void decidesNoAuthorizationWithItsOwnTimeWhileTheOnlyTwoClocksDisagree() {
        try (Run run = new Run(1, EngineOptions.DEFAULTS)) {
            run.cluster.getNode(3).kill();
            run.scheduler.runFor(2_000 * MILLISECOND);
            run.cluster.getNode(2).setClockOffsetMillis(-8_000);
            run.scheduler.runFor(11_000 * MILLISECOND);

            run.eventTimeMillis = Scheduler.toWallMillis(run.scheduler.getNowNanos());
            run.startAuthorizations(1);
            run.scheduler.runFor(1_000 * MILLISECOND);

            assertThat(run.outcomes).containsOnlyNulls();
            assertThat(run.refusalCount).isGreaterThanOrEqualTo(AUTHORIZATION_COUNT);
            run.cluster.getNode(2).setClockOffsetMillis(0);
            run.checkOutcomes();
        }
    }

    /** Frequent checkpoints move the card's state to storage, also while a lookup of it is running. */
    @Property(seed = "3", tries = 30)
    void neverExceedsTheLimitThroughAFailover(@ForAll long seed) {
        try (Run run = new Run(seed, EngineOptions.DEFAULTS.withCheckpointIntervalNanos(5 * MILLISECOND))) {
            long durationNanos = (run.random.nextBoolean() ? 4 : 6_000) * MILLISECOND;
            run.startAuthorizations(durationNanos);
            run.scheduler.runFor(run.random.nextLong(durationNanos / 4, durationNanos));
            SimulatedNode owner = run.cluster.findOwner(0);
            Network network = run.cluster.getNetwork();
            switch (run.random.nextInt(3)) {
                case 0 -> owner.kill();
                case 1 -> owner.cutPower();
                default -> network.isolateNode(owner.getId());
            }
            run.scheduler.runFor(1_000 * MILLISECOND);
            assertThat(run.cluster.findOwner(0)).isNotSameAs(owner);
            network.healNode(owner.getId());
            if (!owner.isRunning()) {
                owner.start();
            }
            run.checkOutcomes();
        }
    }

    /** The decision declines with the reason {@code inconsistent} if its aggregate ever lacks an approved event. */
    @Property(seed = "5", tries = 6)
    void keepsAuthorizingWhileTheFilterIsChangedAndRolledBack(@ForAll long seed) {
        try (Run run = new Run(seed, EngineOptions.DEFAULTS)) {
            run.startAuthorizations(4_000 * MILLISECOND);
            run.scheduler.runFor(run.random.nextLong(300 * MILLISECOND));
            run.cluster.getSchemas().commitVersion(false);
            run.scheduler.runFor(run.random.nextLong(1_500 * MILLISECOND));
            run.cluster.getSchemas().commitRollback();

            run.checkOutcomes();
            assertThat(run.refusalCount).isZero();
            assertThat(run.cluster.getSchemas().isSettled()).isTrue();
        }
    }

    /** A cluster with one partition, and a client that repeats each authorization until it has an outcome. */
    private static final class Run implements ClusterObserver, AutoCloseable {
        final Scheduler scheduler = new Scheduler();
        final SplittableRandom random;
        final SimulatedCluster cluster;
        final Outcome[] outcomes = new Outcome[AUTHORIZATION_COUNT];
        final long[] amounts;
        int entryCount;
        int refusalCount;

        /** 0 for events without a time. */
        long eventTimeMillis;

        Run(long seed, EngineOptions options) {
            random = new SplittableRandom(seed);
            amounts = random.longs(AUTHORIZATION_COUNT, 1, 60).toArray();
            cluster = new SimulatedCluster(
                    scheduler, new ClusterSettings(1, 1, 5, RaftOptions.DEFAULTS, options), random.split(), this);
            cluster.getNodes().forEach(SimulatedNode::start);
            assertThat(scheduler.runUntil(cluster::isServing, 5_000 * MILLISECOND))
                    .isTrue();
        }

        void startAuthorizations(long durationNanos) {
            IntStream.range(0, AUTHORIZATION_COUNT)
                    .forEach(index -> scheduler.schedule(random.nextLong(durationNanos), () -> sendAttempt(index)));
        }

        void checkOutcomes() {
            assertThat(scheduler.runUntil(() -> !Arrays.asList(outcomes).contains(null), 20_000 * MILLISECOND))
                    .as("every authorization has an outcome")
                    .isTrue();
            long available = LIMIT;
            for (Outcome outcome : Arrays.stream(outcomes)
                    .sorted(Comparator.comparingLong(Outcome::offset))
                    .toList()) {
                boolean fits = outcome.amount() <= available;
                available -= fits ? outcome.amount() : 0;
                assertThat(outcome.reason()).as("%s", outcome).isEqualTo(fits ? "" : "over_limit");
                assertThat(outcome.available()).isEqualTo(available);
            }
            assertThat(available).isBetween(0L, 59L);
        }

        private void sendAttempt(int index) {
            if (outcomes[index] != null) {
                return;
            }
            ByteWriter frame = new ByteWriter();
            int prefixOffset = FrameType.APPEND.beginFrame(frame);
            frame.writeVarLong(index).writeVarLong(0).writeVarLong(ATTEMPT_TIMEOUT_MILLIS);
            // Stream 1 with the flags for a decision and a time; then decision 0 without parameters, and field 1.
            PackedText.write(frame.writeVarLong(1).writeByte(eventTimeMillis == 0 ? 4 : 5), "event-" + index);
            PackedText.write(frame, "card");
            if (eventTimeMillis != 0) {
                frame.writeVarLong(eventTimeMillis);
            }
            frame.writeVarLong(0).writeVarLong(0).writeVarLong(2).writeSignedVarLong(amounts[index]);
            frame.endLengthPrefix(prefixOffset);
            cluster.findOwner(0).receiveRequest(0, frame.toByteArray());
            scheduler.schedule(ATTEMPT_TIMEOUT_MILLIS * MILLISECOND, () -> sendAttempt(index));
        }

        @Override
        public void onResponse(ByteReader frame) {
            FrameType.read(frame);
            int index = frame.readVarInt();
            int status = frame.readByte();
            if (status != Responses.STATUS_OK) {
                assertThat(ErrorCode.fromWireCode(status).isRetryable()).isTrue();
                refusalCount++;
                return;
            }
            frame.readBoolean();
            long offset = Position.read(frame, 0).offset();
            frame.readVarLong();
            frame.skipBytes(frame.readInt());
            frame.readBoolean();
            String reason = frame.readString();
            frame.skipBytes(2 * Long.BYTES);
            frame.skipBytes(frame.readInt());
            frame.skipBytes(Integer.BYTES + 1);
            Outcome outcome = new Outcome(offset, amounts[index], reason, frame.readSignedVarLong());
            assertThat(outcomes[index]).isIn(null, outcome);
            outcomes[index] = outcome;
        }

        @Override
        public void onEntryDurable(int nodeId, int partition, LogEntry entry) {
            entryCount += nodeId == 1 ? 1 : 0;
        }

        @Override
        public void onOwnerChanged(PartitionOwner owner) {}

        @Override
        public void close() {
            cluster.close();
        }
    }
}
