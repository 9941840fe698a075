package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;

/** Channel operations that all connections share. */
public final class Sockets {
    /** Unlike the adaptive allocator, this one keeps its chunks, so the data path does not map or free memory. */
    public static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private static final int TIMEOUT_ROUND_TRIPS = 4;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

    private Sockets() {}

    /**
     * Closes {@code channel} once sent data is unacknowledged for that long plus four round trips. An idle channel sends
     * keepalive probes, because it would otherwise stay open after its peer has lost power. NIO has no such option.
     */
    public static void setAcknowledgementTimeout(Channel channel, int minTimeoutMillis) {
        if (channel instanceof EpollSocketChannel socket) {
            // The duration of the connect call is no substitute: it includes the SYNs that a cut link lost.
            int timeoutMillis = minTimeoutMillis
                    + TIMEOUT_ROUND_TRIPS * (int) (socket.tcpInfo().rtt() / 1000);
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS);
            channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
            channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        }
    }

    /**
     * Keeps the kernel from acknowledging each packet of a connection that carries no reply, which costs as much as
     * sending one. The kernel reverts that after a silence, so the caller repeats it. NIO has no such option.
     */
    public static void delayAcknowledgements(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.config().setTcpQuickAck(false);
        }
    }

    /** Sends the content of {@code buffer} with one system call, and clears it. */
    public static void sendBuffer(Channel channel, ByteWriter buffer) {
        int size = buffer.getSize();
        channel.writeAndFlush(
                ALLOCATOR.directBuffer(size).writeBytes(buffer.getArray(), 0, size), channel.voidPromise());
        buffer.clear();
    }
}
