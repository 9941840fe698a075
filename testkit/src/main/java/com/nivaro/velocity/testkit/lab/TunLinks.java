package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;

/** Gives each zone a TUN device, and runs a {@link DelayLine} thread for each of its queues. For kernels without netem. */
record TunLinks(LabTopology topology, Duration oneWayDelay) implements ZoneLinks {
    private static final String DEVICE = "zones";
    private static final long TUNSETIFF = 0x400454CA;
    private static final short IFF_TUN_WITHOUT_PACKET_INFO = 0x1001;
    private static final short IFF_MULTI_QUEUE = 0x100;
    private static final int MAX_QUEUE_COUNT = 2;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;

    @Override
    public void createLinks() {
        CpuSet allowedCpus = CpuSet.getAllowedCpus();
        int cpusPerZone = allowedCpus.getCount() / ZONES.size();
        boolean isDedicated = allowedCpus.getCount() % ZONES.size() == 0 && cpusPerZone <= MAX_QUEUE_COUNT;
        // The kernel keeps each connection on one queue, so its packets stay in order.
        int[][] descriptorsByQueue = new int[isDedicated ? cpusPerZone : 1][ZONES.size() + 1];
        for (String zone : ZONES) {
            NetworkNamespace namespace = new NetworkNamespace(topology.getZoneNamespace(zone));
            for (int[] descriptors : descriptorsByQueue) {
                descriptors[LabTopology.getZoneNumber(zone)] = namespace.callInside(TunLinks::openQueue);
            }
            namespace.runIpCommands(
                    """
                    link set %1$s mtu %2$d txqueuelen 10000 up
                    route add 127.%3$d.0.0/16 dev %1$s src %4$s
                    """.formatted(DEVICE, LabNetwork.MTU, topology.labId(), topology.getNodeAddress(zone)));
        }
        ReplicationDelay replicationDelay = new ReplicationDelay(topology.getReplicationDelayFile());
        replicationDelay.setDelay(0, Duration.ZERO);
        CpuSet dedicatedCpus = isDedicated ? allowedCpus : CpuSet.UNPINNED;
        for (int queue = 0; queue < descriptorsByQueue.length; queue++) {
            for (String zone : ZONES) {
                DelayLine delayLine = new DelayLine(
                        LabTopology.getZoneNumber(zone), descriptorsByQueue[queue], oneWayDelay, replicationDelay);
                int cpuIndex = queue * ZONES.size() + ZONES.indexOf(zone);
                Thread.ofPlatform().name("delay-line-" + zone).daemon().start(() -> {
                    dedicatedCpus.pinCurrentThread(cpuIndex);
                    delayLine.forwardPackets();
                });
            }
        }
    }

    @Override
    public void setReplicationDelay(String zone, Duration extraDelay) {
        new ReplicationDelay(topology.getReplicationDelayFile()).setDelay(LabTopology.getZoneNumber(zone), extraDelay);
    }

    private static int openQueue() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, DEVICE);
            request.set(ValueLayout.JAVA_SHORT, IFREQ_FLAGS_OFFSET, (short)
                    (IFF_TUN_WITHOUT_PACKET_INFO | IFF_MULTI_QUEUE));
            int descriptor = Libc.open(Path.of("/dev/net/tun"), Libc.O_RDWR | Libc.O_NONBLOCK);
            if (descriptor < 0 || Libc.ioctl(descriptor, TUNSETIFF, request.address()) != 0) {
                throw new IllegalStateException("the kernel has no netem, and /dev/net/tun is not usable");
            }
            return descriptor;
        }
    }
}
