package com.nivaro.velocity.server.tls;

import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.TlsFiles;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLSocketFactory;

/**
 * What one version of the PEM files gives. Netty uses BoringSSL where it can load it, and the JDK elsewhere.
 *
 * @param binaryServer asks for a certificate, which only nodes must present
 * @param socketFactory the equivalent of {@code client} for blocking sockets
 */
record TlsContexts(
        X509Certificate certificate,
        Instant expiry,
        SslContext binaryServer,
        SslContext httpServer,
        SslContext client,
        SSLSocketFactory socketFactory) {
    /** The text of the three files. */
    record Contents(String certificate, String key, String ca) {
        static Contents readFiles(TlsFiles files) {
            return new Contents(
                    readText("certificate", files.certificateFile()),
                    readText("key", files.keyFile()),
                    readText("ca", files.caFile()));
        }

        @Override
        public String toString() {
            return "PEM files";
        }

        private static String readText(String setting, Path file) {
            return runStep(setting, file, () -> Files.readString(file, StandardCharsets.ISO_8859_1));
        }
    }

    private interface Step<T> {
        T computeResult() throws GeneralSecurityException, IOException;
    }

    /** Throws {@link ConfigException} unless the other nodes would accept the certificate from {@code host}. */
    static TlsContexts createContexts(TlsFiles files, Contents contents, String host) {
        X509Certificate[] authorities =
                runStep("ca", files.caFile(), () -> Certificates.parseCertificates(contents.ca()));
        X509Certificate[] chain = runStep("certificate", files.certificateFile(), () -> {
            X509Certificate[] parsed = Certificates.parseChain(contents.certificate());
            Certificates.verifyChain(parsed, authorities);
            Certificates.requireStrongAlgorithms(parsed, authorities);
            Certificates.requireHost(parsed[0], host);
            return parsed;
        });
        return runStep(
                "key",
                files.keyFile(),
                () -> buildContexts(
                        Certificates.parsePrivateKey(contents.key(), chain[0].getPublicKey()),
                        chain,
                        authorities,
                        host));
    }

    private static TlsContexts buildContexts(
            PrivateKey key, X509Certificate[] chain, X509Certificate[] authorities, String host)
            throws GeneralSecurityException, IOException {
        SslContextBuilder server = SslContextBuilder.forServer(key, chain)
                .trustManager(authorities)
                .protocols(TlsHandlers.PROTOCOL);
        SslContextBuilder client = SslContextBuilder.forClient()
                .keyManager(key, chain)
                .trustManager(new PeerTrustManager(Certificates.createTrustManager(authorities)));
        TlsContexts contexts = new TlsContexts(
                chain[0],
                Certificates.findExpiry(chain, authorities),
                server.clientAuth(ClientAuth.OPTIONAL).build(),
                server.clientAuth(ClientAuth.NONE).build(),
                client.build(),
                ((JdkSslContext) client.sslProvider(SslProvider.JDK).build())
                        .context()
                        .getSocketFactory());
        HandshakeCheck.requireHandshake(contexts.client(), contexts.binaryServer(), host);
        return contexts;
    }

    private static <T> T runStep(String setting, Path file, Step<T> step) {
        try {
            return step.computeResult();
        } catch (GeneralSecurityException | IOException | IllegalArgumentException exception) {
            throw new ConfigException(
                    "cannot use tls.%s=%s: %s (%s)"
                            .formatted(
                                    setting,
                                    file,
                                    exception.getMessage(),
                                    exception.getClass().getSimpleName()),
                    exception);
        }
    }
}
