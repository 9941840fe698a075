package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Decides which certificates a client trusts; {@code sslContext::createSSLEngine} is an implementation. Whatever the
 * engine's own settings, the client uses TLS 1.3 and verifies the host name.
 */
@FunctionalInterface
public interface ClientTls {
    /** Called on the client's I/O thread for each new socket. */
    SSLEngine createEngine(String host, int port);

    /** Trusts only the PEM certificates in {@code caFile}, which is read once. */
    static ClientTls fromCaFile(Path caFile) {
        try {
            SslContext context =
                    SslContextBuilder.forClient().trustManager(caFile.toFile()).build();
            return (host, port) -> context.newEngine(ByteBufAllocator.DEFAULT, host, port);
        } catch (SSLException | IllegalArgumentException exception) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "CA file %s must hold PEM certificates: %s"
                            .formatted(
                                    caFile, TlsHandlers.findRootCause(exception).getMessage()));
        }
    }
}
