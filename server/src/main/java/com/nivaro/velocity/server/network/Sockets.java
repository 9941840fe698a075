package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ByteWriter;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;

/** Channel operations that all connections share. */
final class Sockets {
    /** Unlike the adaptive allocator, this one keeps its chunks, so the data path does not map or free memory. */
    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private Sockets() {}

    /** Closes {@code channel} once sent data is unacknowledged for that long. NIO has no such option. */
    static void setAcknowledgementTimeout(Channel channel, int timeoutMillis) {
        if (Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
        }
    }

    /** Sends the content of {@code buffer} with one system call, and clears it. */
    static void sendBuffer(Channel channel, ByteWriter buffer) {
        int size = buffer.getSize();
        channel.writeAndFlush(
                ALLOCATOR.directBuffer(size).writeBytes(buffer.getArray(), 0, size), channel.voidPromise());
        buffer.clear();
    }
}
