package com.nivaro.velocity.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class SocketsTest {
    /** The socket silently drops packets with a lower TTL, so the maximum makes its peer appear to have lost power. */
    private static final IntegerUnixChannelOption IP_MINTTL = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NettyTransport.createHandlerFactory());

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void closesAnIdleConnectionOnlyIfItsPeerSendsNoPackets() throws IOException, InterruptedException {
        try (ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            Channel liveChannel = connectChannel(listener);
            Channel deadChannel = connectChannel(listener);

            assertThat(deadChannel.config().setOption(IP_MINTTL, 255)).isTrue();

            assertThat(deadChannel.closeFuture().await(30, TimeUnit.SECONDS))
                    .as("the connection to the dead peer is closed")
                    .isTrue();
            assertThat(liveChannel.isActive()).isTrue();
        }
    }

    private Channel connectChannel(ServerSocket listener) throws InterruptedException {
        Channel channel = new Bootstrap()
                .group(loops)
                .channel(NettyTransport.getChannelClass())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(listener.getLocalSocketAddress())
                .sync()
                .channel();
        Sockets.setAcknowledgementTimeout(channel, 1000);
        return channel;
    }
}
