package com.nivaro.velocity.server.security;

import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages away from a node that has no credentials. A page of any site can make a browser send it a request,
 * and can read the answer after pointing its own name at the node (DNS rebinding).
 *
 * @param hostNames the lowercase names under which the node may be reached, besides IP addresses and localhost
 */
record BrowserGuard(Set<String> hostNames) {
    /** Returns why a request with these headers is refused, or null. The text does not quote them. */
    @Nullable
    String findProblem(@Nullable String hostHeader, @Nullable String originHeader) {
        if (hostHeader != null && !isKnownHost(removePort(hostHeader))) {
            return "a node without credentials_file answers only to its own names;"
                    + " add the name in the Host header to http_hosts";
        }
        boolean isSameOrigin = originHeader == null
                || originHeader.replaceFirst("^https?://", "").equalsIgnoreCase(hostHeader);
        return isSameOrigin ? null : "a node without credentials_file refuses cross-origin requests";
    }

    private boolean isKnownHost(String host) {
        return NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host)
                || host.equals("localhost")
                || hostNames.contains(host);
    }

    private static String removePort(String authority) {
        int colonIndex = authority.lastIndexOf(':');
        String host = colonIndex > authority.lastIndexOf(']') ? authority.substring(0, colonIndex) : authority;
        return host.toLowerCase(Locale.ROOT);
    }
}
