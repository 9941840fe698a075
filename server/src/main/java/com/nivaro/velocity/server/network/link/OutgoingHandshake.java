package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;

/** Moves a connected channel off its shard's thread for the TLS handshake, and back afterwards. */
final class OutgoingHandshake extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final EventLoop shardLoop;
    private final Promise<Channel> result;

    private OutgoingHandshake(Channel channel) {
        this.channel = channel;
        shardLoop = channel.eventLoop();
        result = shardLoop.newPromise();
    }

    /**
     * Returns a future that notifies on the channel's present loop, which must not use the channel until then. After a
     * failure, which includes the handler's handshake timeout, the channel is closed.
     */
    static Future<Channel> secureChannel(Channel channel, NodeTls tls, NodeAddress node) {
        OutgoingHandshake handshake = new OutgoingHandshake(channel);
        handshake.moveChannel(tls.getHandshakeLoop(), () -> handshake.startHandshake(tls, node));
        return handshake.result;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportFailure(cause);
        context.close();
    }

    private void startHandshake(NodeTls tls, NodeAddress node) {
        SslHandler handler = TlsHandlers.createClientHandler(tls.createEngine(node.host(), node.port()));
        channel.pipeline().addLast(this).addFirst(handler);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                moveChannel(shardLoop, () -> {
                    channel.pipeline().remove(this);
                    result.trySuccess(channel);
                });
            } else {
                reportFailure(handshake.cause());
            }
        });
    }

    private void moveChannel(EventLoop target, Runnable nextStep) {
        channel.deregister().addListener(deregistration -> {
            if (!channel.isActive()) {
                reportFailure(new ClosedChannelException());
                return;
            }
            target.register(channel).addListener(registration -> {
                if (registration.isSuccess() && channel.isActive()) {
                    nextStep.run();
                } else {
                    reportFailure(new ClosedChannelException());
                }
            });
        });
    }

    private void reportFailure(Throwable cause) {
        if (!shardLoop.isShuttingDown()) {
            result.tryFailure(cause);
        }
    }
}
