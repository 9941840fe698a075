package com.nivaro.velocity.server.network;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Blocking streams over a channel, for one thread that is not an event loop. */
public final class ChannelStreams implements AutoCloseable {
    public static final int TIMEOUT_MILLIS = 30_000;

    private static final byte[] END_OF_STREAM = {};
    private static final int MAX_QUEUED_CHUNKS = 64;

    private final Channel channel;
    private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
    private final InputStream input;
    private final OutputStream output = new ChannelOutput();

    /** {@code channel} must not read automatically. */
    ChannelStreams(Channel channel, byte[] receivedBytes) {
        this.channel = channel;
        input = new ChannelInput(receivedBytes);
    }

    /** Connects to {@code node}, with TLS unless {@code tls} is null. Blocks. */
    public static ChannelStreams connect(EventLoopGroup loops, NodeAddress node, @Nullable ClientTls tls)
            throws IOException {
        ChannelFuture connection = new Bootstrap()
                .group(loops)
                .channel(NettyTransport.getChannelClass())
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(node.host(), node.port())
                .awaitUninterruptibly();
        if (!connection.isSuccess()) {
            throw new IOException(connection.cause().getMessage(), connection.cause());
        }
        Channel channel = connection.channel();
        ChannelStreams streams = new ChannelStreams(channel, new byte[0]);
        channel.pipeline().addLast(streams.createHandler());
        if (tls != null) {
            channel.pipeline().addFirst(TlsHandlers.createClientHandler(tls.createEngine(node.host(), node.port())));
        }
        return streams;
    }

    public InputStream getInput() {
        return input;
    }

    public OutputStream getOutput() {
        return output;
    }

    @Override
    public void close() {
        channel.close();
    }

    ChannelHandler createHandler() {
        return new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                if (bytes.isReadable() && !chunks.offer(ByteBufUtil.getBytes(bytes))) {
                    context.close();
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                if (!chunks.offer(END_OF_STREAM)) {
                    chunks.clear();
                    chunks.add(END_OF_STREAM);
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        };
    }

    private static InterruptedIOException restoreInterruption() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("the transfer was interrupted");
    }

    private final class ChannelInput extends InputStream {
        private ByteArrayInputStream chunk;
        private boolean ended;

        ChannelInput(byte[] receivedBytes) {
            chunk = new ByteArrayInputStream(receivedBytes);
        }

        @Override
        public int read() throws IOException {
            awaitChunk();
            return chunk.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (length == 0) {
                return 0;
            }
            awaitChunk();
            return chunk.read(target, offset, length);
        }

        private void awaitChunk() throws IOException {
            if (chunk.available() > 0 || ended) {
                return;
            }
            if (chunks.isEmpty()) {
                channel.read();
            }
            try {
                byte[] next = chunks.poll(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                if (next == null) {
                    throw new SocketTimeoutException("nothing was received for %s ms".formatted(TIMEOUT_MILLIS));
                }
                ended = next.length == 0;
                chunk = new ByteArrayInputStream(next);
            } catch (InterruptedException exception) {
                throw restoreInterruption();
            }
        }
    }

    private final class ChannelOutput extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            ChannelFuture sent =
                    channel.writeAndFlush(Sockets.ALLOCATOR.directBuffer(length).writeBytes(source, offset, length));
            try {
                if (!sent.await(TIMEOUT_MILLIS)) {
                    throw new SocketTimeoutException("nothing could be sent for %s ms".formatted(TIMEOUT_MILLIS));
                }
            } catch (InterruptedException exception) {
                throw restoreInterruption();
            }
            if (!sent.isSuccess()) {
                throw new IOException("cannot send to " + channel.remoteAddress(), sent.cause());
            }
        }
    }
}
