package com.nivaro.velocity.server.security;

import java.net.SocketAddress;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sender of a binary connection or an HTTP request, with the roles that it had when it authenticated. */
public record Caller(
        Principal principal,
        String credentialHash,
        @Nullable SocketAddress address) {

    /** The caller of a public route, whose credential is not examined. */
    public static final Caller WITHOUT_ROLES = new Caller(new Principal("(public)", Map.of()), "", null);

    AuditRecord createRecord(String event, String operation, String detail) {
        return new AuditRecord(Instant.now(), event, principal.name(), address, operation, detail);
    }
}
