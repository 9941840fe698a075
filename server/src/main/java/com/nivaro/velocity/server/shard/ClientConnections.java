package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.LossCounts;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.DecisionIdRules;
import com.nivaro.velocity.server.network.CallerClocks;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.security.FrameAuthorizer;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clients of one shard. Confined to its thread. */
final class ClientConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnections.class);

    /** For the unfinished requests and unsent responses of all connections together. */
    private static final long MAX_BUFFER_BYTES = 64 << 20;

    private static final long TARGET_BUFFER_BYTES = MAX_BUFFER_BYTES * 3 / 4;

    private final NetworkContext context;
    private final Set<ClientConnection> connections = new HashSet<>();
    private final List<ClientConnection> dirtyConnections = new ArrayList<>();

    private final InputScheduler inputScheduler = new InputScheduler();
    private final RequestRouting routing;
    private ClusterLayout layout;
    private volatile Schema schema;
    private int featureLevel;
    private long lossCount;
    private boolean hasOldDecisionIds;
    private long bufferBytes;
    private List<Integer> suspectedNodeIds = List.of();

    ClientConnections(NetworkContext context) {
        this.context = context;
        layout = context.getLayout();
        schema = context.view().getSchema();
        hasOldDecisionIds = DecisionIdRules.hasOldRules(context.view().getState());
        lossCount = Math.max(context.view().getState().getLossCount(), LossCounts.getLossCount(schema.getRevision()));
        routing = new RequestRouting(context, () -> createDescriptor().getWireVersion());
    }

    CallerClocks getCallerClocks() {
        return context.callerClocks();
    }

    /** Returns the handler for a client that has sent HELLO, and queues its WELCOME. */
    ClientConnection addConnection(Channel channel, FrameBuffer frames, Shard shard, Caller caller) {
        FrameAuthorizer authorizer = new FrameAuthorizer(context.security(), caller, schema.getDescriptor());
        ClientConnection connection = new ClientConnection(channel, frames, shard, this, authorizer);
        connections.add(connection);
        channel.closeFuture().addListener(closed -> {
            connections.remove(connection);
            connection.reportBufferBytes();
        });
        NodeConfig config = context.config();
        ByteWriter writer = connection.beginResponse();
        int prefixOffset = FrameType.WELCOME.beginFrame(writer);
        new Welcome(
                        config.nodeId(),
                        config.shardCount(),
                        layout,
                        describeSchemaForClients(),
                        shard.getOwners(),
                        context.security().describeHashings(caller, schema),
                        context.view().getState().featureLevels().activeLevel())
                .write(writer);
        writer.endLengthPrefix(prefixOffset);
        if (!suspectedNodeIds.isEmpty()) {
            prefixOffset = FrameType.SUSPECTS_CHANGED.beginFrame(writer);
            writeSuspects(writer);
            writer.endLengthPrefix(prefixOffset);
        }
        return connection;
    }

    InputScheduler getInputScheduler() {
        return inputScheduler;
    }

    RequestRouting getRouting() {
        return routing;
    }

    /** Returns the newest revision that the shard has. Any thread may call it. */
    Schema getSchema() {
        return schema;
    }

    int getConnectionCount() {
        return connections.size();
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    void addBufferBytes(long byteCount) {
        bufferBytes += byteCount;
    }

    void requestFlush(ClientConnection connection) {
        dirtyConnections.add(connection);
    }

    /** If the buffers exceed their limit, frees their unused space and then closes the connections that hold most. */
    void enforceBufferLimit() {
        if (bufferBytes <= MAX_BUFFER_BYTES) {
            return;
        }
        connections.forEach(ClientConnection::shrinkBuffers);
        List<ClientConnection> largestFirst = new ArrayList<>(connections);
        largestFirst.sort(
                Comparator.comparingLong(ClientConnection::getReportedBytes).reversed());
        int closedCount = 0;
        while (bufferBytes > TARGET_BUFFER_BYTES && closedCount < largestFirst.size()) {
            largestFirst.get(closedCount++).closeConnection();
        }
        if (closedCount > 0) {
            LOGGER.warn(
                    "closed {} client connections, because unfinished requests and unread responses exceeded {} MiB",
                    closedCount,
                    MAX_BUFFER_BYTES >> 20);
        }
    }

    void announceOwner(PartitionOwner owner) {
        sendToAllClients(FrameType.OWNER_CHANGED, owner::write);
    }

    void announceSuspects(List<Integer> nodeIds) {
        suspectedNodeIds = nodeIds;
        sendToAllClients(FrameType.SUSPECTS_CHANGED, this::writeSuspects);
    }

    private void writeSuspects(ByteWriter writer) {
        writer.writeList(suspectedNodeIds, (nodeId, output) -> output.writeVarLong(nodeId));
    }

    void announceLayout(ClusterLayout newLayout) {
        layout = newLayout;
        sendToAllClients(FrameType.LAYOUT_CHANGED, this::writeLayout);
    }

    /** The level follows the layout, where clients of earlier releases ignore it. */
    void announceFeatureLevel(int newLevel) {
        if (newLevel > featureLevel) {
            featureLevel = newLevel;
            sendToAllClients(FrameType.LAYOUT_CHANGED, this::writeLayout);
        }
    }

    private void writeLayout(ByteWriter writer) {
        layout.write(writer.writeVarLong(layout.getVersion()));
        writer.writeVarLong(featureLevel);
    }

    /** A request that is on its way may hold ids of a lost schema version, so each client must get a new WELCOME first. */
    void announceLossCount(long newLossCount) {
        if (newLossCount > lossCount) {
            lossCount = newLossCount;
            List.copyOf(connections).forEach(ClientConnection::closeConnection);
        }
    }

    /** A new stream brings roles and hash keys, which differ between callers. A switch can redefine an aggregate. */
    void announceSchema(Schema newSchema) {
        if (newSchema.getRevision() <= schema.getRevision()) {
            return;
        }
        schema = newSchema;
        announceLossCount(LossCounts.getLossCount(schema.getRevision()));
        sendSchemaToAllClients();
    }

    /** Under the old rules, the clients of a cluster of release 0.1.0 send an idempotency key with its quotes. */
    void announceDecisionIdRules(boolean hasOldRules) {
        if (hasOldRules != hasOldDecisionIds) {
            hasOldDecisionIds = hasOldRules;
            sendSchemaToAllClients();
        }
    }

    private void sendSchemaToAllClients() {
        SchemaDescriptor descriptor = describeSchemaForClients();
        for (ClientConnection connection : connections) {
            Caller caller = connection.getCaller();
            connection.setAuthorizer(new FrameAuthorizer(context.security(), caller, schema.getDescriptor()));
            ByteWriter writer = connection.beginResponse();
            int prefixOffset = FrameType.SCHEMA_CHANGED.beginFrame(writer);
            descriptor.write(writer.writeVarLong(descriptor.getWireVersion()));
            StreamHashing.writeAll(writer, context.security().describeHashings(caller, schema));
            descriptor.writeTrailer(writer);
            descriptor.writeExtension(writer);
            writer.endLengthPrefix(prefixOffset);
        }
    }

    private SchemaDescriptor createDescriptor() {
        return new SchemaDescriptor(schema.getVersion(), schema.getDescriptor().streams(), lossCount);
    }

    private SchemaDescriptor describeSchemaForClients() {
        List<SchemaDescriptor.Stream> streams = schema.getDescriptor().streams().stream()
                .map(stream -> stream.withKeySpelling(
                        stream.mayHaveQuotedKeys(), stream.keepsKeySpelling() && hasOldDecisionIds))
                .toList();
        return new SchemaDescriptor(schema.getVersion(), streams, lossCount);
    }

    private void sendToAllClients(FrameType type, Consumer<ByteWriter> bodyEncoder) {
        ByteWriter frame = new ByteWriter();
        int prefixOffset = type.beginFrame(frame);
        bodyEncoder.accept(frame);
        frame.endLengthPrefix(prefixOffset);
        for (ClientConnection connection : connections) {
            connection.beginResponse().writeBytes(frame.getArray(), 0, frame.getSize());
        }
    }

    /** Returns the number of connections that had responses. */
    int flushResponses() {
        int flushedCount = dirtyConnections.size();
        for (ClientConnection connection : dirtyConnections) {
            connection.flushResponses();
        }
        dirtyConnections.clear();
        enforceBufferLimit();
        return flushedCount;
    }

    /** Shrinks the buffers of idle clients, and closes slow ones and those whose credential has changed. */
    void maintainConnections(long nowNanos) {
        List<Runnable> closures = new ArrayList<>();
        for (ClientConnection connection : connections) {
            connection.shrinkBuffersIfIdle();
            if (connection.hasOutdatedCredential()) {
                closures.add(connection::closeConnection);
            } else if (connection.getResponses().isPaused()) {
                connection.getResponses().recordSendProgress(nowNanos);
                if (connection.getResponses().isPausedTooLong(nowNanos)) {
                    closures.add(connection::closeSlowClient);
                }
            }
        }
        closures.forEach(Runnable::run);
    }
}
