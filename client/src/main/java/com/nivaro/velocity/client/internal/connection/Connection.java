package com.nivaro.velocity.client.internal.connection;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection to one shard of one node. It replaces its socket until it is closed. Confined to the I/O thread. */
public final class Connection {
    public static final long HEALTH_CHECK_INTERVAL_MILLIS = 50;

    /** Every lower id is free for the connection's own requests. */
    public static final long MIN_REQUEST_ID = 1 << 24;

    // Durations of silence, in health checks. A pause of the client itself therefore counts as one interval.
    private static final int PROBE_AFTER_CHECKS = 2;
    private static final int UNRESPONSIVE_AFTER_CHECKS = 4;
    private static final int IDLE_PROBE_AFTER_CHECKS = 40;
    private static final int REPLACE_AFTER_CHECKS = 22;
    private static final int WELCOME_TIMEOUT_CHECKS = 60;

    /** With this many unanswered requests, a running shard sends something in every tick. */
    private static final int MIN_STALLED_REQUEST_COUNT = 16;

    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    private static final int CONNECT_TIMEOUT_MILLIS = 500;
    private static final int UNREACHABLE_FAILURE_COUNT = 3;
    private static final int MAX_UNSENT_BYTES = 8 * 1024 * 1024;
    private static final long PING_REQUEST_ID = MIN_REQUEST_ID - 1;
    private static final byte[] EMPTY_BODY = {};
    private static final Backoff RECONNECT_BACKOFF = new Backoff(4, 100);

    /** While a whole node is down, only the connection to its first shard tries often, and the others follow that. */
    private static final Backoff DEFERRED_RECONNECT_BACKOFF = new Backoff(2_000, 2_000);

    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    private final ConnectionListener listener;
    private final Handshake handshake;
    private final EventLoop eventLoop;
    private final InetSocketAddress address;
    private final int nodeId;
    private final int shardIndex;
    private final ByteWriter output = new ByteWriter(4096);
    private @Nullable Channel channel;
    private @Nullable Future<?> deferredReconnection;
    private NodeClock nodeClock;
    private boolean ready;
    private boolean closed;
    private boolean probing;
    private boolean isSuspected;

    /** The nodes that this shard suspects. */
    private List<Integer> suspectedNodeIds = List.of();

    private long schemaVersion;
    private long clockDifferenceMillis;
    private int failureCount;

    /** Selects among the addresses of the host name. It advances whenever a socket fails before its WELCOME. */
    private int addressIndex;

    private int unansweredCount;
    private int silentCheckCount;
    private long silenceStartNanos;
    private String lastFailure = "no answer yet";

    /** {@code nodeId} is {@link NodeAddress#NO_NODE} for a seed address, which may lead to any node. */
    public Connection(
            ConnectionListener listener,
            Handshake handshake,
            EventLoop eventLoop,
            InetSocketAddress address,
            int addressIndex,
            int nodeId,
            int shardIndex) {
        this.listener = listener;
        this.handshake = handshake;
        this.eventLoop = eventLoop;
        this.address = address;
        this.addressIndex = addressIndex;
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        nodeClock = new NodeClock(handshake::readWallMillis);
    }

    public int getNodeId() {
        return nodeId;
    }

    public InetSocketAddress getAddress() {
        return address;
    }

    public int getAddressIndex() {
        return addressIndex;
    }

    public long getSchemaVersion() {
        return schemaVersion;
    }

    /** Returns by how much this machine's wall clock is ahead of the node's cluster time, or 0 within the node's tolerance. */
    public long getClockDifferenceMillis() {
        return clockDifferenceMillis;
    }

    public boolean isReady() {
        return ready;
    }

    public boolean isWritable() {
        return ready && channel != null && channel.isWritable();
    }

    public boolean isResponsive() {
        return isWritable() && !isFailing();
    }

    /** Returns whether a busy connection has just fallen silent. That shows a pause long before a suspicion does. */
    public boolean isStalled(long nowNanos) {
        return unansweredCount >= MIN_STALLED_REQUEST_COUNT && nowNanos - silenceStartNanos > MIN_STALL_NANOS;
    }

    /** Returns whether this shard has reported that {@code otherNodeId} does not answer its heartbeats in time. */
    public boolean suspectsNode(int otherNodeId) {
        return suspectedNodeIds.contains(otherNodeId);
    }

    /** Returns whether the other replicas of one of this shard's partitions suspect its node. */
    public boolean isSuspected() {
        return isSuspected;
    }

    public void setSuspected(boolean value) {
        isSuspected = value;
    }

    /** Returns whether the node is suspected, the last socket has failed, or this one has left a PING unanswered. */
    public boolean isFailing() {
        return isSuspected || failureCount > 0 || (probing && silentCheckCount >= UNRESPONSIVE_AFTER_CHECKS);
    }

    /** Returns whether several sockets in a row have failed. A single failure also happens to a node that is up. */
    public boolean hasFailed() {
        return failureCount >= UNREACHABLE_FAILURE_COUNT;
    }

    /** Unlike {@link #isFailing}, this is false while a lost socket is replaced promptly. */
    public boolean isUnreachable() {
        return isSuspected || hasFailed() || ((probing || !ready) && silentCheckCount >= UNRESPONSIVE_AFTER_CHECKS);
    }

    public String describeState() {
        return "%s:%s: %s".formatted(address.getHostString(), address.getPort(), ready ? "connected" : lastFailure);
    }

    public void open() {
        if (closed) {
            return;
        }
        silentCheckCount = 0;
        ChannelFuture registration = new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.getChannelClass())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(4096, 16384, 262144))
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES))
                .handler(new SocketHandler())
                .register();
        Channel newChannel = registration.channel();
        channel = newChannel;
        continueAfter(registration, newChannel, registered -> resolveAddress(newChannel));
    }

    private void resolveAddress(Channel newChannel) {
        continueAfter(BackgroundResolver.SYSTEM.getResolver(eventLoop).resolveAll(address), newChannel, resolved -> {
            if (nodeId == NodeAddress.NO_NODE) {
                listener.addSeeds(address, resolved.size());
            }
            InetSocketAddress selected = resolved.get(Math.floorMod(addressIndex, resolved.size()));
            continueAfter(newChannel.connect(selected), newChannel, connected -> sendHello(newChannel));
        });
    }

    /** Runs {@code nextStep} once {@code step} has succeeded, unless {@code newChannel} has been replaced by then. */
    private <T> void continueAfter(Future<T> step, Channel newChannel, Consumer<T> nextStep) {
        step.addListener(done -> {
            if (!step.isSuccess()) {
                replaceSocket(newChannel, describeFailure(step.cause()));
            } else if (newChannel.equals(channel)) {
                nextStep.accept(step.getNow());
            }
        });
    }

    private void sendHello(Channel newChannel) {
        try {
            handshake.writeHello(newChannel, address, new Hello(Hello.Role.CLIENT, shardIndex), output);
        } catch (VelocityException refusal) {
            replaceSocket(newChannel, describeFailure(refusal));
            listener.onCredentialRefused(refusal);
        } catch (RuntimeException exception) {
            replaceSocket(newChannel, "cannot create a TLS engine: " + exception);
        }
        flush();
    }

    /** Buffers a request until the pool's next flush. {@code timeoutMillis} counts from {@code nowNanos}. */
    public void writeRequest(
            FrameType type,
            long requestId,
            int partition,
            long nowNanos,
            long timeoutMillis,
            byte[] body,
            int bodyLength) {
        if (output.isEmpty()) {
            listener.requestFlush(this);
        }
        if (unansweredCount++ == 0) {
            silentCheckCount = 0;
            silenceStartNanos = nowNanos;
        }
        nodeClock.writeSendTime(output, nowNanos);
        int prefixOffset = RequestHeader.beginRequest(output, type, requestId, partition, timeoutMillis);
        output.writeBytes(body, 0, bodyLength).endLengthPrefix(prefixOffset);
    }

    public void flush() {
        if (channel != null && !output.isEmpty()) {
            ByteBuf bytes =
                    channel.alloc().ioBuffer(output.getSize()).writeBytes(output.getArray(), 0, output.getSize());
            output.clear();
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
    }

    /** Probes a silent socket, then replaces it: TCP's own retransmission can lag seconds behind a healed cut. */
    public void checkHealth() {
        silentCheckCount++;
        if (!ready) {
            if (silentCheckCount >= WELCOME_TIMEOUT_CHECKS) {
                replaceSocket(channel, "no answer to HELLO");
            }
        } else if (probing) {
            if (silentCheckCount >= REPLACE_AFTER_CHECKS) {
                replaceSocket(channel, "no answer to PING");
            } else if (silentCheckCount == UNRESPONSIVE_AFTER_CHECKS) {
                listener.onUnresponsive(this);
            }
        } else if (silentCheckCount >= (unansweredCount > 0 ? PROBE_AFTER_CHECKS : IDLE_PROBE_AFTER_CHECKS)) {
            probing = true;
            writeRequest(
                    FrameType.PING,
                    PING_REQUEST_ID,
                    0,
                    MonotonicClock.nanoTime(),
                    Limits.MAX_TIMEOUT_MILLIS,
                    EMPTY_BODY,
                    0);
        }
    }

    public void reconnect(String reason) {
        replaceSocket(channel, reason);
    }

    /** Ends the wait for the node's return, because another of its shards has answered. */
    public void resumeReconnection() {
        if (deferredReconnection != null && deferredReconnection.cancel(false)) {
            eventLoop.execute(this::open);
        }
        deferredReconnection = null;
    }

    public void close() {
        closed = true;
        replaceSocket(channel, "closed by the client");
    }

    private void replaceSocket(@Nullable Channel failedChannel, String reason) {
        if (failedChannel == null || !failedChannel.equals(channel)) {
            return;
        }
        boolean wasReady = ready;
        addressIndex += wasReady ? 0 : 1;
        channel = null;
        nodeClock = new NodeClock(handshake::readWallMillis);
        ready = false;
        probing = false;
        suspectedNodeIds = List.of();
        unansweredCount = 0;
        lastFailure = reason;
        output.clear();
        if (failedChannel.isRegistered()) {
            failedChannel.close();
        }
        if (!closed) {
            boolean isDeferred = shardIndex > 0 && hasFailed() && !listener.hasReadyConnection(nodeId);
            Backoff backoff = isDeferred ? DEFERRED_RECONNECT_BACKOFF : RECONNECT_BACKOFF;
            Future<?> reconnection =
                    eventLoop.schedule(this::open, backoff.computeDelayNanos(failureCount), TimeUnit.NANOSECONDS);
            deferredReconnection = isDeferred ? reconnection : null;
        }
        failureCount = Math.min(failureCount + 1, Short.MAX_VALUE);
        LOGGER.debug("no connection to shard {} of {}: {}", shardIndex, address, reason);
        if (wasReady || failureCount == 1) {
            listener.onDisconnected(this);
        }
    }

    /** Some exceptions, such as that of a closed channel, have no message. */
    private static String describeFailure(Throwable cause) {
        return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    }

    private void receiveFrame(ByteReader frame, long arrivalNanos) {
        FrameType type = ready ? FrameType.readIfKnown(frame) : FrameType.read(frame);
        if (type == null) {
            // An announcement of a later release.
            return;
        }
        if (ready && type == FrameType.RESPONSE) {
            unansweredCount--;
            listener.onResponse(this, frame);
        } else if (type == FrameType.CLOCK) {
            nodeClock.addSample(frame.readLong(), arrivalNanos);
            clockDifferenceMillis = ClockFrames.readMillis(frame);
            if (clockDifferenceMillis != 0) {
                listener.onClockDifference(clockDifferenceMillis);
            }
        } else if (ready && type == FrameType.OWNER_CHANGED) {
            listener.updateOwner(PartitionOwner.read(frame));
        } else if (ready && type == FrameType.SUSPECTS_CHANGED) {
            suspectedNodeIds = frame.readList(ByteReader::readVarInt);
            listener.updateSuspicions();
        } else if (ready && type == FrameType.LAYOUT_CHANGED) {
            listener.receiveLayout(frame);
        } else if (ready && type == FrameType.SCHEMA_CHANGED) {
            schemaVersion = listener.receiveSchema(frame);
        } else if (!ready && type == FrameType.WELCOME) {
            Welcome welcome = Welcome.read(frame);
            schemaVersion = welcome.schema().getWireVersion();
            if (listener.acceptWelcome(this, welcome) && !closed) {
                ready = true;
                failureCount = 0;
                listener.onReady(welcome.owners());
            }
        } else if (type == FrameType.RESPONSE) {
            frame.readVarLong();
            VelocityException refusal = Responses.readRefusal(frame.readByte(), frame);
            if (refusal.getCode() == ErrorCode.UNAUTHENTICATED) {
                reconnect(describeFailure(refusal));
                listener.onCredentialRefused(refusal);
            } else if (refusal.getCode() == ErrorCode.NO_QUORUM) {
                reconnect(describeFailure(refusal));
            } else {
                throw refusal;
            }
        } else {
            throw new MalformedDataException("unexpected frame type %s".formatted(type));
        }
    }

    /** Receives the events of one socket, and ignores them once that socket has been replaced. */
    private final class SocketHandler extends ChannelInboundHandlerAdapter {
        private static final int MAX_FRAME_BYTES = 64 * 1024 * 1024;

        private static final int PREFETCH_COUNT = 64;

        private final FrameBuffer frames = new FrameBuffer();
        private final long[] responseIds = new long[PREFETCH_COUNT];

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            try {
                ByteBuf input = (ByteBuf) message;
                frames.addInput(input, input.readableBytes(), ByteBuf::readBytes);
            } finally {
                ReferenceCountUtil.release(message);
            }
            long arrivalNanos = MonotonicClock.nanoTime();
            silenceStartNanos = arrivalNanos;
            for (int frameCount = 0; context.channel().equals(channel); frameCount++) {
                if (frameCount % PREFETCH_COUNT == 0) {
                    listener.prefetchRequests(responseIds, frames.peekResponseIds(responseIds));
                }
                probing = false;
                silentCheckCount = 0;
                ByteReader frame = frames.pollFrame(MAX_FRAME_BYTES);
                if (frame == null) {
                    return;
                }
                receiveFrame(frame, arrivalNanos);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            replaceSocket(context.channel(), "closed by the node");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            String tlsFailure = TlsHandlers.describeTlsFailure(cause);
            if (tlsFailure != null) {
                replaceSocket(context.channel(), tlsFailure);
                return;
            }
            if (!(cause instanceof IOException) && failureCount == 0) {
                LOGGER.warn("closing the connection to shard {} of {}", shardIndex, address, cause);
            }
            replaceSocket(context.channel(), describeFailure(cause));
        }
    }
}
