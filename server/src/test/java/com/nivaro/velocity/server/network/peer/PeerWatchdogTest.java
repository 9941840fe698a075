package com.nivaro.velocity.server.network.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeerWatchdogTest {
    @Test
    void closesOnlyTheConnectionsToPeersThatFallSilentOrAlreadyAre() throws InterruptedException {
        PeerMonitor monitor = new PeerMonitor();
        List.of(1, 2).forEach(nodeId -> monitor.getDetector(nodeId).recordInput());
        monitor.checkPeers(_ -> {});
        CountDownLatch othersClosed = new CountDownLatch(1);
        CountDownLatch silentClosed = new CountDownLatch(2);
        try (var _ = new PeerWatchdog(monitor, 1, othersClosed::countDown);
                var _ = new PeerWatchdog(monitor, 2, silentClosed::countDown);
                var _ = new PeerWatchdog(monitor, 3, silentClosed::countDown)) {
            monitor.getDetector(2).advanceTime(TimeUnit.SECONDS.toNanos(1));
            assertThat(silentClosed.await(20, TimeUnit.SECONDS)).isTrue();
            assertThat(othersClosed.await(300, TimeUnit.MILLISECONDS)).isFalse();
        }
    }
}
