package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockSamplerTest {
    private final FakeShardHost host = new FakeShardHost();
    private final ClockSampler sampler =
            new ClockSampler(1, host, new LayoutHolder(FakeShardHost.LAYOUT), host.createMessenger(), 0);

    @Test
    void asksEachPeerOncePerIntervalAndAgainAfterAStepOfTheWallClock() {
        assertThat(countRequests()).isOne();
        host.advanceClocks(49);
        assertThat(countRequests()).isZero();
        host.advanceClocks(1);
        assertThat(countRequests()).isOne();
        host.wallMillis -= 1_000;
        assertThat(countRequests()).isOne();
        assertThat(host.takeMessageTypes(1)).isEmpty();
    }

    @Test
    void measuresNothingAcrossTimeThatTheMonotonicClockHasLost() {
        long beforeNanos = sampler.readClocks();
        host.advanceClocks(10);
        sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isTrue();

        host.wallMillis += 1_000;
        host.advanceClocks(1);
        long afterNanos = sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isFalse();
        assertThat(sampler.canMeasureSince(afterNanos)).isTrue();
    }

    @Test
    void measuresNothingAcrossABackwardStepOfBothClocks() {
        long beforeNanos = sampler.readClocks();
        host.advanceClocks(-2_000);
        sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isFalse();
    }

    @Test
    void keepsClusterTimeAtTheRequestsOfAFastNodeWhoseZoneHasAnotherSample() {
        var layout = new ClusterLayout(
                FakeShardHost.LAYOUT.getClusterId(),
                6,
                IntStream.range(0, 6)
                        .mapToObj(index -> new NodeAddress(index + 1, "zone-" + index % 3, "localhost", 1000 + index))
                        .toList());
        var sixNodeSampler = new ClockSampler(1, host, new LayoutHolder(layout), host.createMessenger(), 0);
        for (int peerNodeId : List.of(2, 3, 5)) {
            ByteWriter reply = new ByteWriter()
                    .writeLong(host.wallMillis + (peerNodeId == 5 ? 60_000 : 0))
                    .writeBoolean(false);
            writeRequest(reply, host.wallMillis);
            new ClusterClock().measureStep(host.wallMillis, 0).write(reply);
            sixNodeSampler.receiveReply(peerNodeId, new ByteReader(reply.toByteArray()));
        }

        sixNodeSampler.receiveRequest(
                5,
                0,
                new ByteReader(
                        writeRequest(new ByteWriter(), host.wallMillis + 60_000).toByteArray()));
        sixNodeSampler.readClocks();
        assertThat(sixNodeSampler.getClock().isKnown()).isTrue();

        // The same node's clock has advanced while both local clocks were stopped.
        sixNodeSampler.receiveRequest(
                5,
                0,
                new ByteReader(
                        writeRequest(new ByteWriter(), host.wallMillis + 62_000).toByteArray()));
        sixNodeSampler.readClocks();
        assertThat(sixNodeSampler.getClock().isKnown()).isFalse();
    }

    private ByteWriter writeRequest(ByteWriter writer, long wallMillis) {
        return writer.writeLong(0).writeVarLong(1).writeLong(wallMillis).writeLong(host.getMonotonicNanos());
    }

    private int countRequests() {
        sampler.poll(new int[] {0, 1, 2}, sampler.readClocks());
        return host.takeMessageTypes(2).size();
    }
}
