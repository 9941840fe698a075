package com.nivaro.velocity.testkit.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** Asks a node whether it serves. */
final class ReadinessProbe {
    private static final int TIMEOUT_MILLIS = 1000;

    private ReadinessProbe() {}

    static boolean isServing(LocalNode node) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create(node.httpUrl() + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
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
