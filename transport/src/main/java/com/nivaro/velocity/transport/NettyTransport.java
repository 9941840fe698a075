package com.nivaro.velocity.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;

/** Selects epoll where it is available, and NIO elsewhere. */
public final class NettyTransport {
    private NettyTransport() {}

    /** {@code clock} is a monotonic clock in nanoseconds, which times the scheduled tasks. */
    public static EventLoopGroup createEventLoopGroup(
            int threadCount, ThreadFactory threadFactory, LongSupplier clock) {
        return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, createHandlerFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new ClockedEventLoop(this, executor, clock);
            }
        };
    }

    public static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns how long ago the kernel last received data for {@code channel}, or 0 if that is unknown. */
    public static long getInputAgeMillis(Channel channel) {
        return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
    }

    /** Returns how long ago the kernel established {@code channel}, which must not have sent yet, or 0 if that is unknown. */
    public static long getConnectionAgeMillis(Channel channel) {
        return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataSent() : 0;
    }

    /** Returns whether the last read of {@code channel} left its socket empty. Only for the channel's event loop. */
    @SuppressWarnings("deprecation") // Netty returns the handle only as its deprecated supertype.
    public static boolean isInputDrained(Channel channel) {
        RecvByteBufAllocator.Handle handle = channel.unsafe().recvBufAllocHandle();
        return handle.lastBytesRead() < handle.attemptedBytesRead();
    }

    /** Returns the sent bytes of a partly sent buffer, which Netty still counts as pending. Only for the channel's event loop. */
    public static long getPartlySentBytes(Channel channel) {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null ? 0 : output.currentProgress();
    }

    public static Class<? extends Channel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}
