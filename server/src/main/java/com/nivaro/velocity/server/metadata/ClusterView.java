package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.server.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The metadata that is in effect on this node. Thread-safe. */
public final class ClusterView implements FeatureGate {
    private record Version(MetadataState state, byte[] encodedState, ClusterLayout layout, Schema schema) {}

    /** Longer than the interval at which a waiting connector asks again. */
    private static final long CONNECTOR_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final List<NodeAddress> configuredNodes;
    private final Map<Integer, NodeAddress> knownNodes = new ConcurrentHashMap<>();
    private volatile Version current;
    private volatile long connectorWaitEndNanos = MonotonicClock.nanoTime();

    /** The addresses of the configured nodes override the map's, so that a whole cluster can change addresses. */
    public ClusterView(MetadataState state, NodeConfig config) {
        configuredNodes = config.layout().getNodes();
        current = createVersion(state, Schema.parseHistory(state.schemas()));
    }

    public MetadataState getState() {
        return current.state();
    }

    /** Returns the map with the addresses that this node uses, and gives to its clients. */
    public ClusterLayout getLayout() {
        return current.layout();
    }

    /** Returns the latest version, which a partition may not have applied yet. */
    public Schema getSchema() {
        return current.schema();
    }

    @Override
    public boolean isLevelActive(int level) {
        return level <= getState().featureLevels().activeLevel();
    }

    /** Returns a node that is, or since this process started has been, in the cluster. */
    public NodeAddress getKnownNode(int nodeId) {
        return Objects.requireNonNull(knownNodes.get(nodeId));
    }

    /** Records that a connector has asked whether the schema is accepted. */
    public void recordAcceptanceRequest() {
        connectorWaitEndNanos = MonotonicClock.nanoTime() + CONNECTOR_WAIT_NANOS;
    }

    public boolean hasWaitingConnector() {
        return MonotonicClock.nanoTime() < connectorWaitEndNanos && SchemaAcceptance.isRequired(getState());
    }

    public void writeState(ByteWriter writer) {
        writer.writeBytes(current.encodedState());
    }

    public void setState(MetadataState state) {
        current = createVersion(state, getSchema());
    }

    private Version createVersion(MetadataState state, Schema earlierSchema) {
        ByteWriter writer = new ByteWriter();
        state.write(writer);
        ClusterLayout layout = state.resolveLayout(configuredNodes);
        layout.getNodes().forEach(node -> knownNodes.put(node.id(), node));
        return new Version(state, writer.toByteArray(), layout, earlierSchema.resolveHistory(state.schemas()));
    }
}
