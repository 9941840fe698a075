package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Gives each zone two TUN devices and a {@link DelayLine} thread. For kernels without netem. The packets of clients have a
 * device of their own, because they can exceed what the thread forwards, and would then delay replication without limit.
 */
record TunLinks(LabTopology topology, Duration oneWayDelay) implements ZoneLinks {
    private static final String NODE_DEVICE = "zones";
    private static final String CLIENT_DEVICE = "zones-clients";
    private static final int CLIENT_ROUTING_TABLE = 100;
    private static final long TUNSETIFF = 0x400454CA;
    private static final long TUNSETOFFLOAD = 0x400454D0;
    private static final short IFF_TUN = 0x0001;
    private static final short IFF_NO_PI = 0x1000;
    private static final short IFF_VNET_HDR = 0x4000;
    /** As with a network card's offload, neither side computes a TCP checksum. */
    private static final long TUN_F_CSUM = 1;

    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;

    @Override
    public void createLinks() {
        int[] descriptors = new int[ZONES.size() + 1];
        int[] clientDescriptors = new int[descriptors.length];
        for (String zone : ZONES) {
            NetworkNamespace namespace = new NetworkNamespace(topology.getZoneNamespace(zone));
            descriptors[LabTopology.getZoneNumber(zone)] = namespace.callInside(() -> openDevice(NODE_DEVICE));
            clientDescriptors[LabTopology.getZoneNumber(zone)] = namespace.callInside(() -> openDevice(CLIENT_DEVICE));
            addRoutes(zone, namespace);
        }
        ReplicationDelay replicationDelay = new ReplicationDelay(topology.getReplicationDelayFile());
        replicationDelay.setDelay(0, Duration.ZERO);
        CpuSet allowedCpus = CpuSet.getAllowedCpus();
        CpuSet dedicatedCpus = allowedCpus.getCount() == ZONES.size() ? allowedCpus : CpuSet.UNPINNED;
        for (String zone : ZONES) {
            int zoneNumber = LabTopology.getZoneNumber(zone);
            DelayLine delayLine = new DelayLine(
                    zoneNumber, descriptors, clientDescriptors[zoneNumber], oneWayDelay, replicationDelay);
            Thread.ofPlatform().name("delay-line-" + zone).daemon().start(() -> {
                dedicatedCpus.pinCurrentThread(ZONES.indexOf(zone));
                delayLine.forwardPackets();
            });
        }
    }

    @Override
    public void setReplicationDelay(String zone, Duration extraDelay) {
        new ReplicationDelay(topology.getReplicationDelayFile()).setDelay(LabTopology.getZoneNumber(zone), extraDelay);
    }

    private void addRoutes(String zone, NetworkNamespace namespace) {
        String nodeAddress = topology.getNodeAddress(zone);
        StringBuilder commands = new StringBuilder();
        for (String device : List.of(NODE_DEVICE, CLIENT_DEVICE)) {
            commands.append("link set %s mtu %s txqueuelen 10000 up\n".formatted(device, LabNetwork.MTU));
        }
        commands.append(
                "route add 127.%s.0.0/16 dev %s src %s\n".formatted(topology.labId(), NODE_DEVICE, nodeAddress));
        commands.append(
                "rule add from %s lookup %s\n".formatted(topology.getClientAddress(zone), CLIENT_ROUTING_TABLE));
        for (String otherZone : LabTopology.getOtherZones(zone)) {
            commands.append("route add %s dev %s src %s\n"
                    .formatted(topology.getClientAddress(otherZone), CLIENT_DEVICE, nodeAddress));
            commands.append("route add %s dev %s table %s\n"
                    .formatted(topology.getNodeAddress(otherZone), CLIENT_DEVICE, CLIENT_ROUTING_TABLE));
        }
        namespace.runIpCommands(commands.toString());
    }

    private static int openDevice(String name) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, name);
            request.set(ValueLayout.JAVA_SHORT, IFREQ_FLAGS_OFFSET, (short) (IFF_TUN | IFF_NO_PI | IFF_VNET_HDR));
            int descriptor = Libc.open(Path.of("/dev/net/tun"), Libc.O_RDWR | Libc.O_NONBLOCK);
            if (descriptor < 0
                    || Libc.ioctl(descriptor, TUNSETIFF, request.address()) != 0
                    || Libc.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM) != 0) {
                throw new IllegalStateException("the kernel has no netem, and /dev/net/tun is not usable");
            }
            return descriptor;
        }
    }
}
