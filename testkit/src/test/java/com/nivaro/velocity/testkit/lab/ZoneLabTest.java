package com.nivaro.velocity.testkit.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.testkit.lab.ZoneLab.CutScope;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("extended")
class ZoneLabTest {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration DROP_TIMEOUT = Duration.ofMillis(100);

    @TempDir
    Path directory;

    private final List<ZoneLab> labs = new ArrayList<>();
    private final List<DatagramSocket> sockets = new ArrayList<>();

    @BeforeAll
    static void requireNamespaces() {
        assumeTrue(ZoneLab.isRoot(), "the zone lab needs root");
        try {
            Programs.runProgram("unshare", "--net", "true");
        } catch (IllegalStateException exception) {
            abort("this machine has no network namespaces: " + exception.getMessage());
        }
    }

    @AfterEach
    void stopLabs() {
        sockets.forEach(DatagramSocket::close);
        labs.forEach(ZoneLab::stopLab);
    }

    // A round trip of 0 selects the veth links on every kernel.
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void dropsExactlyThePacketsThatACutNames(int roundTripMillis) throws IOException {
        ZoneLab lab =
                startLab(directory, LabOptions.createDefaults(Duration.ofMillis(roundTripMillis), CpuSet.UNPINNED));
        DatagramSocket nodeA = openNodeSocket(lab, "a");
        DatagramSocket nodeB = openNodeSocket(lab, "b");
        DatagramSocket nodeC = openNodeSocket(lab, "c");
        DatagramSocket clientB = openClientSocket(lab, "b");
        DatagramSocket host = openSocket(lab.getTopology().getHostAddress("a"));

        lab.cutOneWay("a", "b", CutScope.NODES);
        assertDropped(nodeA, nodeB);
        assertDelivered(nodeB, nodeA);

        lab.healNetwork();
        lab.cutLink("a", "c", CutScope.NODES);
        assertDropped(nodeC, nodeA);
        assertDropped(nodeA, nodeC);
        assertDelivered(nodeA, nodeB);
        assertDelivered(nodeB, nodeC);

        lab.isolateZone("a", CutScope.NODES);
        assertDropped(nodeB, nodeA);
        assertDelivered(clientB, nodeA);
        assertDelivered(nodeA, clientB);

        lab.isolateZone("a", CutScope.NODES_AND_CLIENTS);
        assertDropped(clientB, nodeA);
        assertDropped(nodeA, clientB);
        assertDelivered(clientB, nodeB);
        assertDelivered(host, nodeA);
        assertDelivered(nodeA, host);

        lab.healNetwork();
        assertDelivered(nodeC, nodeA);
        assertDelivered(clientB, nodeA);
    }

    @Test
    void neverDeliversBeforeTheDelayAndAddsReplicationDelayOnlyBetweenNodes() throws IOException {
        ZoneLab lab = startLab(directory, LabOptions.createDefaults(Duration.ofMillis(40), CpuSet.UNPINNED));
        DatagramSocket nodeA = openNodeSocket(lab, "a");
        DatagramSocket nodeB = openNodeSocket(lab, "b");
        DatagramSocket clientB = openClientSocket(lab, "b");
        assertThat(assertDelivered(nodeB, nodeA)).isGreaterThanOrEqualTo(Duration.ofMillis(20));
        assertThat(assertDelivered(clientB, nodeA)).isGreaterThanOrEqualTo(Duration.ofMillis(20));

        lab.setReplicationDelay("a", Duration.ofMillis(200));
        assertThat(assertDelivered(nodeB, nodeA)).isGreaterThanOrEqualTo(Duration.ofMillis(220));

        lab.setReplicationDelay("a", Duration.ofMinutes(1));
        assertDropped(nodeB, nodeA);
        assertDelivered(clientB, nodeA);
        assertDelivered(nodeA, nodeB);
    }

    @Test
    void deliversPacketsBetweenNodesWhileThoseOfClientsFillTheirQueue() throws IOException {
        ZoneLab lab = startLab(directory, LabOptions.createDefaults(Duration.ofSeconds(4), CpuSet.UNPINNED));
        assumeTrue(lab.usesTun(), "netem has no thread that clients can overload");
        DatagramSocket nodeA = openNodeSocket(lab, "a");
        DatagramSocket nodeB = openNodeSocket(lab, "b");
        DatagramSocket clientA = openClientSocket(lab, "a");
        DatagramSocket clientB = openClientSocket(lab, "b");
        DatagramPacket request = new DatagramPacket(
                new byte[4000], 4000, openNodeSocket(lab, "c").getLocalSocketAddress());
        DatagramPacket response = new DatagramPacket(new byte[4000], 4000, clientB.getLocalSocketAddress());
        // Either kind alone fills a queue of 16 MiB, and then the 10,000 packets of its device, which drops the others.
        for (int index = 0; index < 15_000; index++) {
            clientA.send(request);
            nodeA.send(response);
        }
        assertDelivered(nodeA, nodeB);
    }

    @Test
    void stopsByItselfWhenIdleOrExpiredWithoutAffectingAnotherLab() throws IOException {
        Duration oneSecond = Duration.ofSeconds(1);
        ZoneLab idleLab = startLab(
                Files.createDirectory(directory.resolve("idle")),
                new LabOptions(Duration.ZERO, oneSecond, Duration.ofHours(1), CpuSet.UNPINNED));
        Path expiringDirectory = Files.createDirectory(directory.resolve("expiring"));
        ZoneLab expiringLab = startLab(
                expiringDirectory,
                new LabOptions(Duration.ZERO, Duration.ofHours(1), oneSecond.multipliedBy(3), CpuSet.UNPINNED));
        Path nodeLog = expiringDirectory.resolve("node.log");
        List<String> command = new ArrayList<>(expiringLab.getNodeCommandPrefix("a"));
        command.addAll(List.of("tail", "-f", nodeLog.toString()));
        DetachedProcess node = new DetachedProcess(DetachedProcess.startProcess(command, nodeLog), nodeLog.toString());
        assertThat(node.isRunning()).isTrue();

        assertThat(Polling.waitUntil(LONG_TIMEOUT, () -> !idleLab.isRunning() && !expiringLab.isRunning()))
                .isTrue();
        assertThat(node.isRunning()).isFalse();
        assertNetworkDeleted(idleLab);
        assertNetworkDeleted(expiringLab);
        assertThatThrownBy(idleLab::healNetwork).hasMessageContaining("not running");
    }

    @Test
    void deletesTheNetworkOfAKilledSupervisorOnStop() {
        ZoneLab lab = startLab(directory, LabOptions.createDefaults(Duration.ZERO, CpuSet.UNPINNED));
        lab.getSupervisor().killProcess();
        lab.stopLab();
        assertNetworkDeleted(lab);
    }

    private ZoneLab startLab(Path labDirectory, LabOptions options) {
        labs.add(ZoneLab.startLab(labDirectory, options));
        return labs.getLast();
    }

    private DatagramSocket openNodeSocket(ZoneLab lab, String zone) {
        return new NetworkNamespace(lab.getTopology().getZoneNamespace(zone))
                .callInside(() -> openSocket(lab.getTopology().getNodeAddress(zone)));
    }

    private DatagramSocket openClientSocket(ZoneLab lab, String zone) {
        return new NetworkNamespace(lab.getTopology().getClientNamespace(zone))
                .callInside(() -> openSocket(lab.getTopology().getClientAddress(zone)));
    }

    private DatagramSocket openSocket(String address) {
        try {
            sockets.add(new DatagramSocket(new InetSocketAddress(address, 0)));
            return sockets.getLast();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Duration assertDelivered(DatagramSocket source, DatagramSocket destination) throws IOException {
        Optional<Duration> delay = transferPacket(source, destination, LONG_TIMEOUT);
        assertThat(delay).isPresent();
        return delay.orElseThrow();
    }

    private static void assertDropped(DatagramSocket source, DatagramSocket destination) throws IOException {
        assertThat(transferPacket(source, destination, DROP_TIMEOUT)).isEmpty();
    }

    private static Optional<Duration> transferPacket(
            DatagramSocket source, DatagramSocket destination, Duration timeout) throws IOException {
        byte[] payload = "payload".getBytes(UTF_8);
        DatagramPacket received = new DatagramPacket(new byte[payload.length], payload.length);
        destination.setSoTimeout((int) timeout.toMillis());
        long startNanos = System.nanoTime();
        source.send(new DatagramPacket(payload, payload.length, destination.getLocalSocketAddress()));
        try {
            destination.receive(received);
        } catch (SocketTimeoutException exception) {
            return Optional.empty();
        }
        assertThat(received.getSocketAddress()).isEqualTo(source.getLocalSocketAddress());
        assertThat(received.getData()).isEqualTo(payload);
        return Optional.of(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    private static void assertNetworkDeleted(ZoneLab lab) {
        assertThat(Programs.runProgram("ip", "netns", "list")).doesNotContain("velocity-%s-".formatted(lab.id()));
        assertThat(Programs.runProgram("ip", "route", "show", "table", "all"))
                .doesNotContain("127.%s.".formatted(lab.id()));
    }
}
