package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Creates and deletes a lab's namespaces, and each zone's undelayed links to its clients and to the host. */
record LabNetwork(LabTopology topology) {
    static final int MTU = 65000;

    // With the default buffers, this MTU causes zero-window stalls of 50 to 100 ms.
    private static final String TCP_BUFFER_BYTES = "4096 4194304 16777216";
    private static final Map<String, String> IPV4_SETTINGS = Map.of(
            "tcp_rmem",
            TCP_BUFFER_BYTES,
            "tcp_wmem",
            TCP_BUFFER_BYTES,
            "tcp_slow_start_after_idle",
            "0",
            // BBR paces bursts and drains its window every 10 s. Reno is in every kernel, and the links lose nothing.
            "tcp_congestion_control",
            "reno",
            "ip_forward",
            "1",
            "conf/all/route_localnet",
            "1",
            "conf/all/arp_ignore",
            "0",
            "conf/default/arp_ignore",
            "0",
            "conf/all/rp_filter",
            "0",
            "conf/default/rp_filter",
            "0");

    void createNetwork() {
        for (String zone : ZONES) {
            NetworkNamespace nodes = createNamespace(topology.getZoneNamespace(zone), topology.getNodeAddress(zone));
            NetworkNamespace clients =
                    createNamespace(topology.getClientNamespace(zone), topology.getClientAddress(zone));
            attachClients(zone, nodes, clients);
            attachHost(zone, nodes);
        }
    }

    /** Deletes whatever exists of the network. */
    void deleteNetwork() {
        for (String zone : ZONES) {
            // Deleted explicitly, because a namespace and its devices live on while any thread is still inside.
            if (Files.exists(getHostDeviceSettings(zone))) {
                Programs.runProgram("ip", "link", "delete", topology.getHostDevice(zone));
            }
            for (String name : List.of(topology.getZoneNamespace(zone), topology.getClientNamespace(zone))) {
                if (new NetworkNamespace(name).exists()) {
                    Programs.runProgram("ip", "netns", "delete", name);
                }
            }
        }
    }

    private static NetworkNamespace createNamespace(String name, String address) {
        Programs.runProgram("ip", "netns", "add", name);
        NetworkNamespace namespace = new NetworkNamespace(name);
        // /proc/sys/net shows the settings of the calling thread's namespace.
        namespace.callInside(() -> {
            IPV4_SETTINGS.forEach((setting, value) -> writeSetting(Path.of("/proc/sys/net/ipv4", setting), value));
            return true;
        });
        namespace.runIpCommands("""
                link set lo up
                address delete 127.0.0.1/8 dev lo
                address add 127.0.0.1/32 dev lo
                address add %s/32 dev lo scope global
                """.formatted(address));
        return namespace;
    }

    private void attachClients(String zone, NetworkNamespace nodes, NetworkNamespace clients) {
        nodes.runIpCommands("""
                link add clients mtu %s type veth peer name zone mtu %s netns %s
                link set clients up
                route add %s dev clients src %s
                """.formatted(
                        MTU, MTU, clients.name(), topology.getClientAddress(zone), topology.getNodeAddress(zone)));
        clients.runIpCommands(
                """
                link set zone up
                route add 127.%s.0.0/16 via %s dev zone onlink src %s
                """.formatted(topology.labId(), topology.getNodeAddress(zone), topology.getClientAddress(zone)));
    }

    private void attachHost(String zone, NetworkNamespace nodes) {
        String device = topology.getHostDevice(zone);
        Programs.runProgram("ip", "link", "add", device, "type", "veth", "peer", "name", "host", "netns", nodes.name());
        writeSetting(getHostDeviceSettings(zone).resolve("route_localnet"), "1");
        nodes.runIpCommands("""
                link set host up
                route add %s dev host src %s
                """.formatted(topology.getHostAddress(zone), topology.getNodeAddress(zone)));
        // The local table is searched first, and there 127.0.0.0/8 would match.
        Programs.runProgramWithInput(
                """
                address add %2$s/32 dev %1$s scope link
                link set %1$s up
                route add %3$s dev %1$s src %2$s table local
                """.formatted(device, topology.getHostAddress(zone), topology.getNodeAddress(zone)),
                "ip",
                "-batch",
                "-");
    }

    private Path getHostDeviceSettings(String zone) {
        return Path.of("/proc/sys/net/ipv4/conf", topology.getHostDevice(zone));
    }

    private static void writeSetting(Path path, String value) {
        try {
            Files.writeString(path, value);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot set " + path, exception);
        }
    }
}
