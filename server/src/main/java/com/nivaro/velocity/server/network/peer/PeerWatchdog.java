package com.nivaro.velocity.server.network.peer;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/**
 * Closes a blocking connection once its peer has fallen silent on all others, long before the socket's own timeout. The
 * two nodes must share a partition, because other pairs exchange no messages.
 */
public final class PeerWatchdog implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_SILENT_CHECK_COUNT = 5;

    private final Thread thread;

    public PeerWatchdog(PeerMonitor monitor, int nodeId, Closeable connection) {
        thread = Thread.ofVirtual().start(() -> {
            try {
                for (int silentCount = 0; silentCount < MAX_SILENT_CHECK_COUNT; ) {
                    Thread.sleep(CHECK_INTERVAL);
                    silentCount = monitor.isReachable(nodeId) ? 0 : silentCount + 1;
                }
                connection.close();
            } catch (InterruptedException | IOException ended) {
                // The user of the connection has finished, or notices that it is unusable.
            }
        });
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
