package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;

/** Gives each zone a TUN device and a {@link DelayLine} thread. For kernels without netem. */
record TunLinks(LabTopology topology, Duration oneWayDelay) implements ZoneLinks {
    private static final String DEVICE = "zones";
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
        for (String zone : ZONES) {
            NetworkNamespace namespace = new NetworkNamespace(topology.getZoneNamespace(zone));
            descriptors[LabTopology.getZoneNumber(zone)] = namespace.callInside(TunLinks::openDevice);
            namespace.runIpCommands(
                    """
                    link set %1$s mtu %2$s txqueuelen 10000 up
                    route add 127.%3$s.0.0/16 dev %1$s src %4$s
                    """.formatted(DEVICE, LabNetwork.MTU, topology.labId(), topology.getNodeAddress(zone)));
        }
        ReplicationDelay replicationDelay = new ReplicationDelay(topology.getReplicationDelayFile());
        replicationDelay.setDelay(0, Duration.ZERO);
        CpuSet allowedCpus = CpuSet.getAllowedCpus();
        CpuSet dedicatedCpus = allowedCpus.getCount() == ZONES.size() ? allowedCpus : CpuSet.UNPINNED;
        for (String zone : ZONES) {
            DelayLine delayLine =
                    new DelayLine(LabTopology.getZoneNumber(zone), descriptors, oneWayDelay, replicationDelay);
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

    private static int openDevice() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, DEVICE);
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
