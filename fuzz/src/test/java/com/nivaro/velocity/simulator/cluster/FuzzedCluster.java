package com.nivaro.velocity.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.log.LogEntry;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Three real shards with one partition, which node 1 owns. It is new for each input, so that findings reproduce. */
final class FuzzedCluster implements ClusterObserver, AutoCloseable {
    private static final long REQUEST_TIMEOUT_MILLIS = 30;

    final Scheduler scheduler = new Scheduler();
    final SimulatedCluster cluster;
    private final Map<Long, Integer> statusByRequestId = new TreeMap<>();
    private long requestCount;

    FuzzedCluster() {
        ClusterSettings defaults = ClusterSettings.DEFAULTS;
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterSettings(1, 1, 0, defaults.raftOptions(), defaults.engineOptions()),
                new SplittableRandom(1),
                this);
        cluster.getNodes().forEach(SimulatedNode::start);
        waitUntil("every node serves", cluster::isServing);
    }

    /** Returns the request id. */
    long sendRequest(int nodeId, FrameType type, byte[] body) {
        ByteWriter frame = new ByteWriter();
        int prefixOffset = type.beginFrame(frame);
        frame.writeVarLong(++requestCount).writeVarLong(0).writeVarLong(REQUEST_TIMEOUT_MILLIS);
        frame.writeBytes(body).endLengthPrefix(prefixOffset);
        cluster.getNode(nodeId).receiveRequest(0, frame.toByteArray());
        return requestCount;
    }

    void awaitResponses() {
        waitUntil("every request has a response", () -> statusByRequestId.size() == requestCount);
    }

    int awaitStatus(long requestId) {
        awaitResponses();
        return statusByRequestId.get(requestId);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, 5_000 * Scheduler.MILLISECOND))
                .as(description)
                .isTrue();
    }

    @Override
    public void onResponse(ByteReader frame) {
        assertThat(FrameType.read(frame)).isEqualTo(FrameType.RESPONSE);
        assertThat(statusByRequestId.put(frame.readVarLong(), frame.readByte()))
                .as("an earlier response to the same request")
                .isNull();
    }

    @Override
    public void onEntryDurable(int nodeId, int partition, LogEntry entry) {}

    @Override
    public void onOwnerChanged(PartitionOwner owner) {}

    @Override
    public void close() {
        cluster.close();
    }
}
