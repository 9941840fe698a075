package com.nivaro.velocity.server.network;

import com.nivaro.velocity.server.config.ConfigException;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's file descriptors, so that no number of connections or stored files starves the log, the merges
 * or the peers.
 *
 * @param lookupDescriptorCount the descriptors of the stored files that stay open for lookups
 */
public record DescriptorBudget(
        int clientCount, int handshakeCount, int httpConnectionCount, int lookupDescriptorCount) {
    private static final int MIN_DESCRIPTOR_LIMIT = 1024;
    private static final int MIN_RESERVED_COUNT = 512;
    private static final int MAX_CLIENT_COUNT = 65_536;
    private static final int MAX_HANDSHAKE_COUNT = 1024;
    private static final int MAX_HTTP_CONNECTION_COUNT = 8_192;

    /** Returns the budget of this process, whose limit the JVM has raised to the hard one. */
    public static DescriptorBudget readBudget() {
        long limit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        if (limit < MIN_DESCRIPTOR_LIMIT) {
            throw new ConfigException("the limit of open file descriptors is %s, but a node needs at least %s"
                    .formatted(limit, MIN_DESCRIPTOR_LIMIT));
        }
        return fromLimit(limit);
    }

    static DescriptorBudget fromLimit(long descriptorLimit) {
        long connectionCount = descriptorLimit - Math.max(MIN_RESERVED_COUNT, descriptorLimit / 4);
        return new DescriptorBudget(
                (int) Math.min(connectionCount / 2, MAX_CLIENT_COUNT),
                (int) Math.min(connectionCount / 8, MAX_HANDSHAKE_COUNT),
                (int) Math.min(connectionCount * 3 / 8, MAX_HTTP_CONNECTION_COUNT),
                (int) Math.min((descriptorLimit - connectionCount) / 3, Integer.MAX_VALUE));
    }
}
