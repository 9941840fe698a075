package com.nivaro.velocity.server.network.exit;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.network.IncomingConnection;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.threads.NodeThreads;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;

/**
 * Keeps a peer's connection in the private descriptor table of a sleeping thread. Linux closes the shared table of a
 * killed process only after it has freed the memory, about 100 ms later, but a private one as soon as its thread ends.
 * Measurements: {@code journal/design/failure-detection.md}.
 */
public final class ExitSocket {
    private static final ThreadFactory THREAD_FACTORY = NodeThreads.createFactory("exit-socket");
    private static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 5_000;

    private final DescriptorTable table;
    private final Semaphore ownsDescriptor = new Semaphore(0);

    private ExitSocket(int descriptor) {
        table = new DescriptorTable(descriptor);
    }

    /** Takes over an authenticated connection until its peer closes it or this process ends. */
    public static void acceptConnection(IncomingConnection connection) {
        if (!(connection.getChannel() instanceof EpollSocketChannel channel) || !DescriptorTable.IS_SUPPORTED) {
            connection.sendRefusal(
                    new VelocityException(ErrorCode.INCOMPATIBLE, "close_range or /proc is not available"));
            return;
        }
        Sockets.setAcknowledgementTimeout(channel, ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        channel.writeAndFlush(
                        Unpooled.wrappedBuffer(NodeHello.createAcceptance().toByteArray()))
                .addListener(_ -> channel.deregister().addListener(_ -> {
                    if (channel.isActive()) {
                        new ExitSocket(channel.fd().intValue()).takeOver(channel);
                    }
                }));
    }

    private void takeOver(Channel channel) {
        THREAD_FACTORY.newThread(this::holdDescriptor).start();
        ownsDescriptor.acquireUninterruptibly();
        // An orderly close would also send the peer a TLS alert.
        while (channel.pipeline().first() != null) {
            channel.pipeline().removeFirst();
        }
        channel.unsafe().closeForcibly();
    }

    private void holdDescriptor() {
        try {
            boolean isUnshared;
            try {
                isUnshared = table.unshareTable();
            } finally {
                ownsDescriptor.release();
            }
            if (isUnshared) {
                table.waitForPeerClose();
            }
        } catch (Throwable ignored) {
            // Logging could load a class from a jar. The peer sees the connection end, and opens another.
        }
    }
}
