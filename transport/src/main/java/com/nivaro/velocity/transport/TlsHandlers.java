package com.nivaro.velocity.transport;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The TLS settings and messages that clients and nodes share. */
public final class TlsHandlers {
    public static final String PROTOCOL = "TLSv1.3";

    /** Connections are closed mostly because they are stalled, and then close_notify cannot be sent either. */
    private static final long CLOSE_TIMEOUT_MILLIS = 50;

    private TlsHandlers() {}

    public static SslHandler createClientHandler(SSLEngine engine) {
        engine.setUseClientMode(true);
        engine.setSSLParameters(restrictClientParameters(engine.getSSLParameters()));
        return limitCloseTime(new SslHandler(engine));
    }

    /** Allows only {@link #PROTOCOL}, and turns host name verification on. */
    public static SSLParameters restrictClientParameters(SSLParameters parameters) {
        parameters.setProtocols(new String[] {PROTOCOL});
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        return parameters;
    }

    public static SslHandler limitCloseTime(SslHandler handler) {
        handler.setCloseNotifyFlushTimeout(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return handler;
    }

    /** Returns a message for an operator, or null if TLS did not cause {@code failure}. */
    public static @Nullable String describeTlsFailure(Throwable failure) {
        String description = null;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            // The message of this exception is a dump of the received bytes.
            if (cause instanceof NotSslRecordException) {
                return "TLS is configured here, but the other side does not use TLS";
            }
            if (cause instanceof SSLException) {
                description = "TLS failed: " + findRootCause(cause).getMessage();
            }
        }
        return description;
    }

    public static Throwable findRootCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure : findRootCause(cause);
    }
}
