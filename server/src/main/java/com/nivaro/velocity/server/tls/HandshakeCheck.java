package com.nivaro.velocity.server.tls;

import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLException;

/** Runs a TLS handshake in memory, because a provider can load a key for which it negotiates no signature algorithm. */
final class HandshakeCheck {
    private HandshakeCheck() {}

    /** Throws unless {@code client} and {@code server}, as a node on {@code host}, both complete a handshake. */
    static void requireHandshake(SslContext client, SslContext server, String host) throws SSLException {
        SslHandler clientHandler = TlsHandlers.createClientHandler(client.newEngine(ByteBufAllocator.DEFAULT, host, 0));
        SslHandler serverHandler = server.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel clientChannel = createChannel(clientHandler);
        EmbeddedChannel serverChannel = createChannel(serverHandler);
        try {
            boolean hasProgress = true;
            while (hasProgress) {
                hasProgress =
                        transferBuffer(clientChannel, serverChannel) || transferBuffer(serverChannel, clientChannel);
            }
            for (SslHandler handler : List.of(serverHandler, clientHandler)) {
                if (!handler.handshakeFuture().isSuccess()) {
                    Throwable cause = handler.handshakeFuture().cause();
                    throw new SSLException(
                            "a TLS handshake with this key fails; expected an RSA key, or an EC key on P-256 or P-384: "
                                    + (cause == null
                                            ? "no response"
                                            : TlsHandlers.findRootCause(cause).getMessage()),
                            cause);
                }
            }
        } finally {
            clientChannel.finishAndReleaseAll();
            serverChannel.finishAndReleaseAll();
        }
    }

    private static EmbeddedChannel createChannel(SslHandler handler) {
        // A pause of the process must not reject a valid key.
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                // The handshake's future reports the cause.
                context.close();
            }
        });
    }

    private static boolean transferBuffer(EmbeddedChannel sender, EmbeddedChannel receiver) {
        if (sender.outboundMessages().isEmpty() || !receiver.isOpen()) {
            return false;
        }
        receiver.writeInbound(sender.<Object>readOutbound());
        return true;
    }
}
