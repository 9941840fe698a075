package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.storage.StoredPartition;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupKeepAliveTest {
    private static final BackupTicket TICKET = new BackupTicket(1, 2);

    @Test
    void retainsTheFilesWhileTheCommandRunsWithoutDownloading(@TempDir Path directory) throws Exception {
        AtomicLong nowNanos = new AtomicLong();
        Schema schema;
        try (var cluster = new InProcessCluster(directory, "")) {
            schema = cluster.loadConfig(1).schema();
        }
        EventLoopGroup loops =
                NettyTransport.createEventLoopGroup(1, new DefaultThreadFactory("test"), System::nanoTime);
        try (var storage = new CheckpointStorage(directory.resolve("state"), CheckpointOptions.createUnpaced(1));
                var server = new BackupServer(
                        () -> new BackupSettings(0, List.of(), RestoreOrigin.NONE, Long.MAX_VALUE), nowNanos::get);
                var command = Executors.newSingleThreadExecutor();
                var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(60_000);
            retainCheckpoint(server, new StoredPartition(0, 1, schema, storage.openPartition(0)));
            var node = new NodeAddress(1, "a", "127.0.0.1", listener.getLocalPort());
            var download = new BackupDownload(
                    TICKET,
                    List.of(node),
                    new BackupTarget(directory),
                    new BackupRun.Options(null, 1, _ -> {}),
                    new BackupSources());
            Future<?> run = command.submit(() -> download.downloadFiles(Duration.ofMillis(10), () -> {}));

            // One connection is the download, which gets no answer.
            try (Socket first = listener.accept();
                    Socket second = listener.accept()) {
                nowNanos.set(Duration.ofMinutes(9).toNanos());
                int partition = Math.max(readPartition(first), readPartition(second));
                server.acceptDownload(
                                TICKET,
                                new ByteReader(
                                        new ByteWriter().writeVarLong(partition).toByteArray()))
                        .accept(ChannelStreams.connect(loops, node, null));
            }
            run.cancel(true);

            nowNanos.set(Duration.ofMinutes(18).toNanos());
            assertThat(server.removeExpiredSnapshots()).isEmpty();
            nowNanos.set(Duration.ofMinutes(20).toNanos());
            assertThat(server.removeExpiredSnapshots()).hasSize(1);
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static void retainCheckpoint(BackupServer server, StoredPartition stored) throws IOException {
        try (var state = stored.restoreCheckpoint().state()) {
            stored.store().writeCheckpoint(new RecoveryPoint(1, 1, new byte[0]), state.beginCheckpoint());
        }
        var result = new CompletableFuture<Long>();
        server.createStorage(0, stored.store(), Runnable::run).retainCheckpoint(TICKET, 1, result::complete);
        assertThat(result.join()).isZero();
    }

    private static int readPartition(Socket socket) throws IOException {
        ByteReader frame = NodeSocket.readFrame(socket.getInputStream(), NodeHello.MAX_FRAME_BYTES);
        assertThat(FrameType.read(frame)).isEqualTo(FrameType.HELLO);
        assertThat(Hello.read(frame).role()).isEqualTo(Hello.Role.BACKUP);
        assertThat(BackupTicket.read(frame)).isEqualTo(TICKET);
        return frame.readVarInt();
    }
}
