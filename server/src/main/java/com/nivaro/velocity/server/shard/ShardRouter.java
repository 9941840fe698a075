package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.ClientHello;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.network.ConnectionRouter;
import com.nivaro.velocity.server.network.IncomingConnection;
import com.nivaro.velocity.server.network.exit.ExitSocket;
import com.nivaro.velocity.server.network.peer.PeerMonitor;
import com.nivaro.velocity.server.security.Caller;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Hands each connection of a running node to its shard's thread, to the metadata thread or to a file transfer.
 *
 * @param transferHandler gets the peer's id, must not block, and closes the streams when it is done
 * @param backupAuthorizer reads what follows the ticket in HELLO, and returns such a handler or throws
 */
public record ShardRouter(
        ClusterView view,
        PeerMonitor peerMonitor,
        List<ShardThread> shards,
        MetadataThread metadata,
        ObjIntConsumer<ChannelStreams> transferHandler,
        BiFunction<BackupTicket, ByteReader, Consumer<ChannelStreams>> backupAuthorizer)
        implements ConnectionRouter {
    /** Bounds how long one connection can delay the others, and the shard's timers. */
    private static final int CLIENT_READS_PER_ITERATION = 1;

    private static final int PEER_READS_PER_ITERATION = 16;

    @Override
    public void routeConnection(Hello hello, ByteReader rest, IncomingConnection connection) {
        ShardThread shard = shards.get(hello.shardIndex() % shards.size());
        switch (hello.role()) {
            case CLIENT -> {
                Caller caller = connection.admitClient(ClientHello.read(rest));
                connection.releaseChannel(
                        CLIENT_READS_PER_ITERATION, (channel, frames) -> shard.adoptClient(channel, frames, caller));
            }
            case PEER -> {
                int nodeId = connection.authenticateNode(hello, rest);
                peerMonitor.admitConnection(nodeId, rest, connection.getChannel());
                connection.releaseChannel(
                        PEER_READS_PER_ITERATION,
                        hello.shardIndex() == MetadataThread.SHARD_INDEX
                                ? (channel, frames) -> metadata.adoptPeer(channel, frames, nodeId)
                                : (channel, frames) -> shard.adoptPeer(channel, frames, nodeId, hello.shardIndex()));
            }
            case METADATA_COPY -> {
                connection.authenticateNode(hello, rest);
                connection.sendAnswer(view.getState()::write);
            }
            case FOUNDING -> connection.sendRefusal(IncomingConnection.createClusterExistsError());
            case INITIALIZATION -> {
                connection.authorizeInitialization(ClientHello.read(rest));
                connection.sendAnswer(writer -> writer.writeBoolean(false));
            }
            case CHECKPOINT_TRANSFER -> {
                int nodeId = connection.authenticateNode(hello, rest);
                connection.startTransfer(streams -> transferHandler.accept(streams, nodeId));
            }
            case EXIT_WATCH -> {
                connection.authenticateNode(hello, rest);
                ExitSocket.acceptConnection(connection);
            }
            case BACKUP -> {
                BackupTicket ticket = BackupTicket.read(rest);
                Consumer<ChannelStreams> handler = backupAuthorizer.apply(ticket, rest);
                connection.authorizeBackup(ticket);
                connection.startTransfer(handler);
            }
        }
    }
}
