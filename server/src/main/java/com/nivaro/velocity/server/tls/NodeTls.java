package com.nivaro.velocity.server.tls;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.TlsFiles;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each new connection of a node the latest valid version of its certificate, key and CA. Thread-safe. */
public final class NodeTls implements ClientTls, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);

    private final TlsFiles files;
    private final String host;
    private final EventLoopGroup handshakeGroup;
    private TlsContexts.Contents contents;
    private volatile String lastReloadFailure = "";
    private volatile TlsContexts contexts;

    /** Throws {@link ConfigException} unless {@code files} identify a node on {@code host}. */
    public NodeTls(TlsFiles files, String host) {
        this.files = files;
        this.host = host;
        contents = TlsContexts.Contents.readFiles(files);
        contexts = TlsContexts.createContexts(files, contents, host);
        handshakeGroup = NettyTransport.createEventLoopGroup(
                1, new DefaultThreadFactory("tls-handshake"), MonotonicClock::nanoTime);
        logCertificate();
    }

    /** Adopts the files if they have changed and are valid together, which they may not be while being replaced. */
    public synchronized void reloadFiles() {
        try {
            TlsContexts.Contents latest = TlsContexts.Contents.readFiles(files);
            if (!latest.equals(contents)) {
                contexts = TlsContexts.createContexts(files, latest, host);
                contents = latest;
                logCertificate();
            }
            lastReloadFailure = "";
        } catch (ConfigException failure) {
            String message = String.valueOf(failure.getMessage());
            if (!message.equals(lastReloadFailure)) {
                LOGGER.warn("keeping the previous certificate: {}", message);
            }
            lastReloadFailure = message;
        }
    }

    /** Returns whether the last {@link #reloadFiles} has kept the previous files. */
    public boolean hasRejectedFiles() {
        return !lastReloadFailure.isEmpty();
    }

    /** Returns the time until the certificate in use, or one that it depends on, expires. */
    public Duration getRemainingValidity() {
        return Duration.between(Instant.now(), contexts.expiry());
    }

    /** Returns the first handler of an accepted channel. The next one must refuse it unless {@link #isEncrypted}. */
    public ChannelHandler createBinaryHandler() {
        return createServerHandler(contexts.binaryServer());
    }

    /** Like {@link #createBinaryHandler}, but asks for no certificate. */
    public ChannelHandler createHttpHandler() {
        return createServerHandler(contexts.httpServer());
    }

    public static boolean isEncrypted(Channel channel) {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    /** Throws {@link VelocityException} unless the encrypted {@code channel} has a certificate of {@code node}. */
    public static void requireNodeCertificate(Channel channel, NodeAddress node) {
        String problem;
        try {
            SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
            if (Certificates.namesHost((X509Certificate) engine.getSession().getPeerCertificates()[0], node.host())) {
                return;
            }
            problem = "its certificate is for another host";
        } catch (SSLPeerUnverifiedException | CertificateParsingException exception) {
            problem = "it has presented no certificate of this cluster's CA";
        }
        throw new VelocityException(
                ErrorCode.INCOMPATIBLE,
                "the sender claims to be node %s on %s, but %s".formatted(node.id(), node.host(), problem));
    }

    @Override
    public SSLEngine createEngine(String peerHost, int peerPort) {
        return contexts.client().newEngine(ByteBufAllocator.DEFAULT, peerHost, peerPort);
    }

    /** Returns the loop for the handshakes of outgoing connections, which would stall a shard. */
    public EventLoop getHandshakeLoop() {
        return handshakeGroup.next();
    }

    /** Layers TLS over a connected socket, and verifies that it leads to {@code node}. Blocks. */
    public Socket secureSocket(Socket socket, NodeAddress node) throws IOException {
        SSLSocket secured = (SSLSocket) contexts.socketFactory().createSocket(socket, node.host(), node.port(), true);
        secured.setSSLParameters(TlsHandlers.restrictClientParameters(secured.getSSLParameters()));
        secured.startHandshake();
        return secured;
    }

    @Override
    public void close() {
        handshakeGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Lets plaintext through, so that its sender can be told in its own protocol that TLS is required. */
    private static ChannelHandler createServerHandler(SslContext sslContext) {
        return new OptionalSslHandler(sslContext) {
            @Override
            protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext selected) {
                return TlsHandlers.limitCloseTime(selected.newHandler(context.alloc()));
            }
        };
    }

    private void logCertificate() {
        X509Certificate certificate = contexts.certificate();
        LOGGER.info(
                "using the certificate with serial number {}, valid until {} ({})",
                certificate.getSerialNumber().toString(16),
                certificate.getNotAfter().toInstant(),
                SslContext.defaultServerProvider());
    }
}
