package com.nivaro.velocity.server.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Verifies the other side of every connection that a node opens. The rules of HTTPS also accept a wildcard or a common
 * name, and neither identifies a node.
 */
final class PeerTrustManager extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager chainVerifier;

    PeerTrustManager(X509ExtendedTrustManager chainVerifier) {
        this.chainVerifier = chainVerifier;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        chainVerifier.checkServerTrusted(chain, authenticationType, engine);
        Certificates.requireHost(chain[0], engine.getPeerHost());
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        chainVerifier.checkServerTrusted(chain, authenticationType, socket);
        Certificates.requireHost(
                chain[0], ((SSLSocket) socket).getHandshakeSession().getPeerHost());
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("the host of the connection is unknown");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("this context is for outgoing connections");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainVerifier.getAcceptedIssuers();
    }
}
