package com.nivaro.velocity.server.security;

import java.net.SocketAddress;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log. No component may hold a key value or a secret.
 *
 * @param credential the caller's name; null unless it has presented a credential that this process knows or knew
 * @param operation a frame type or route, such as {@code http:APPEND}
 */
record AuditRecord(
        Instant time,
        String event,
        @Nullable String credential,
        @Nullable SocketAddress address,
        @Nullable String operation,
        String detail) {

    /** Returns a record of something that has no caller. */
    static AuditRecord forNode(String event, String detail) {
        return new AuditRecord(Instant.now(), event, null, null, null, detail);
    }
}
