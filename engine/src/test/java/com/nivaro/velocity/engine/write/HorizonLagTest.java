package com.nivaro.velocity.engine.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One owner, whose peers' clocks are those of the true time. */
class HorizonLagTest {
    private static final long HOUR = 3_600_000;
    private static final long DAY = 24 * HOUR;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                retention: 2d
                fields: {card: string}
                primary_key: card
                aggregates: {card: {count: {function: count, window: 5m}}}
            """, "s.yaml");

    private final FakeShardHost host = new FakeShardHost();
    private final PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null);
    private final RetentionHorizon horizon = state.getTimeSteps().getHorizon();
    private ShardContext context = host.createContext();
    private HorizonLag lag = new HorizonLag(context.clock());
    private long peerAgeMillis;
    private long requestNumber;

    @BeforeEach
    void startPartition() {
        runForMillis(0);
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void addsNoLagWhileThePartitionIsIdle() {
        runForMillis(30 * DAY);
        assertThat(horizon.getLagMillis()).isZero();
    }

    @Test
    void addsNoLagForTimeThatOnlyItsOwnMonotonicClockHasLost() {
        runForMillis(1_000);
        host.monotonicNanos -= HOUR * 1_000_000;
        runForMillis(HOUR);
        assertThat(horizon.getLagMillis()).isZero();
    }

    @Test
    void addsNoLagForIdleTimeThatOnlyItsPeersHaveMeasured() {
        runForMillis(1_000);
        long peerUptimeMillis = peerAgeMillis + HOUR;
        host.advanceClocks(HOUR);
        context = host.createContext();
        lag = new HorizonLag(context.clock());
        peerAgeMillis = peerUptimeMillis;
        runForMillis(0);
        assertThat(horizon.getLagMillis())
                .as("lag after a restart beside running peers")
                .isZero();
    }

    @Test
    void addsLagForAGapThatBeganBeforeItsPeersStarted() {
        host.advanceClocks(DAY);
        context = host.createContext();
        lag = new HorizonLag(context.clock());
        peerAgeMillis = HOUR;
        runForMillis(0);

        assertThat(horizon.getLagMillis()).isEqualTo(DAY - RetentionHorizon.MAX_UNLOGGED_MILLIS);
    }

    @Test
    void keepsTheLagOfAJumpThatNoApplicationConfirms() {
        restartAfterMillis(100 * DAY);
        assertThat(horizon.getLagMillis()).isEqualTo(100 * DAY - RetentionHorizon.MAX_UNLOGGED_MILLIS);

        recordEventTime(host.wallMillis - 100 * DAY);
        runForMillis(5 * DAY);
        assertThat(horizon.getLagMillis()).isCloseTo(100 * DAY, within(HOUR));
    }

    @Test
    void catchesUpOneRetentionAfterAnOutage() {
        restartAfterMillis(DAY);
        runForMillis(2 * DAY - HOUR);
        recordEventTime(host.wallMillis);
        runForMillis(0);
        assertThat(horizon.getLagMillis()).isCloseTo(DAY, within(HOUR));

        runForMillis(HOUR);
        recordEventTime(host.wallMillis);
        runForMillis(0);
        assertThat(horizon.getLagMillis()).isZero();
    }

    private void recordEventTime(long time) {
        state.getTimeSteps().components().windows().getStatistics(0).addEvent(time);
    }

    private void restartAfterMillis(long millis) {
        host.advanceClocks(millis);
        context = host.createContext();
        lag = new HorizonLag(context.clock());
        peerAgeMillis = 0;
        runForMillis(0);
    }

    /** Advances the clocks, and logs the lag that is then due. */
    private void runForMillis(long millis) {
        host.advanceClocks(millis);
        peerAgeMillis += millis;
        for (int nodeId = 2; nodeId <= 3; nodeId++) {
            ByteWriter reply = new ByteWriter().writeLong(host.wallMillis).writeBoolean(false);
            reply.writeLong(0).writeVarLong(++requestNumber).writeLong(host.wallMillis);
            reply.writeLong(host.monotonicNanos).writeVarLong(0).writeVarLong(peerAgeMillis);
            context.clockSampler().receiveReply(nodeId, new ByteReader(reply.toByteArray()));
        }
        context.clockSampler().readClocks();
        lag.update(state.getTimeSteps(), state.getLogTime());
        ByteWriter entry = new ByteWriter().writeLong(state.getLogTime());
        TimeSteps.writeLagCommand(lag.computeLagMillis(horizon, state.getLogTime()), host.wallMillis, false, entry);
        state.writeTimeStepCommand(host.wallMillis, entry);
        state.applyEntry(1, entry.toByteArray(), 0, null);
        state.applyEntry(1, new ByteWriter().writeLong(host.wallMillis).toByteArray(), 0, null);
        lag.update(state.getTimeSteps(), state.getLogTime());
    }
}
