package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the frames of one connection. Invalid input closes the connection; a defect stops the node. */
public abstract class FrameHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FrameHandler.class);

    public final Channel channel;
    public final FrameBuffer frames;
    private final int maxFrameBytes;
    private boolean receiving = true;

    public FrameHandler(Channel channel, FrameBuffer frames, int maxFrameBytes) {
        this.channel = channel;
        this.frames = frames;
        this.maxFrameBytes = maxFrameBytes;
    }

    /** Moves a channel that has been deregistered from its previous loop to {@code loop}, and starts to read it. */
    public static void adoptChannel(EventLoop loop, Channel channel, Supplier<FrameHandler> handlerFactory) {
        loop.register(channel).addListener(registration -> {
            if (registration.isSuccess() && channel.isActive()) {
                FatalErrors.runOrHalt(() -> {
                    FrameHandler handler = handlerFactory.get();
                    channel.pipeline().addLast(handler);
                    channel.config().setAutoRead(true);
                    handler.receiveBufferedFrames();
                });
            }
        });
    }

    public abstract void receiveFrame(ByteReader frame);

    public void onMalformedInput(MalformedDataException exception) {
        LOGGER.warn("closing the connection with {}: {}", channel.remoteAddress(), exception.getMessage());
        channel.close();
    }

    /** Called before the connection is closed because of a certificate or an invalid TLS record. */
    public void onTlsFailure(String description) {}

    /** Leaves further frames in {@link #frames}. */
    public final void stopReceiving() {
        receiving = false;
        channel.config().setAutoRead(false);
    }

    public final boolean isReceiving() {
        return receiving;
    }

    /** Called for each piece of input from the channel, before its frames are received. */
    protected void onInput() {}

    /** Returns false to leave further frames in {@link #frames}, until the next {@link #receiveBufferedFrames}. */
    protected boolean canReceiveFrame() {
        return true;
    }

    protected final void receiveBufferedFrames() {
        try {
            ByteReader frame;
            while (receiving && canReceiveFrame() && (frame = frames.pollFrame(maxFrameBytes)) != null) {
                receiveFrame(frame);
            }
        } catch (MalformedDataException exception) {
            stopReceiving();
            onMalformedInput(exception);
        } catch (RuntimeException failure) {
            onDefect(failure);
        } catch (Error failure) {
            FatalErrors.haltProcess(Thread.currentThread(), failure);
        }
    }

    /** The frame may have changed a replica in part, so by default the node halts. */
    void onDefect(RuntimeException failure) {
        FatalErrors.haltProcess(Thread.currentThread(), failure);
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        frames.addInput(input, input.readableBytes(), ByteBuf::readBytes);
        input.release();
        onInput();
        receiveBufferedFrames();
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only the transport's failures get here. Some are unchecked, such as NotYetConnectedException.
        if (cause instanceof Exception) {
            LOGGER.debug("the connection with {} failed", channel.remoteAddress(), cause);
            String tlsFailure = TlsHandlers.describeTlsFailure(cause);
            if (tlsFailure != null) {
                onTlsFailure(tlsFailure);
            }
            context.close();
        } else {
            FatalErrors.haltProcess(Thread.currentThread(), cause);
        }
    }
}
