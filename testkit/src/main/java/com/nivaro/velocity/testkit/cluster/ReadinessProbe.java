package com.nivaro.velocity.testkit.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Asks a node whether it serves. */
final class ReadinessProbe {
    private static final int TIMEOUT_MILLIS = 1000;

    private final @Nullable SSLSocketFactory socketFactory;

    /** {@code authority} is null if the cluster uses plaintext. */
    ReadinessProbe(@Nullable LocalAuthority authority) {
        socketFactory =
                authority == null ? null : authority.createSslContext(null).getSocketFactory();
    }

    boolean isServing(LocalNode node) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create(node.httpUrl() + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            if (socketFactory != null && connection instanceof HttpsURLConnection secured) {
                secured.setSSLSocketFactory(socketFactory);
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException nodeIsNotListening) {
            return false;
        }
    }
}
