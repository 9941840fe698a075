package com.nivaro.velocity.testkit.lab;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.nivaro.velocity.testkit.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/**
 * Reads the packets that leave one zone from its TUN devices, and writes each to its destination's device after the
 * delay. Confined to one thread; allocates nothing per packet. Measurements: journal/design/zone-lab.md.
 */
final class DelayLine {
    private static final int QUEUE_BYTES = 16 << 20;
    /** A {@code virtio_net_hdr} precedes each packet, and tells the destination that it has no checksum. */
    private static final int IP_OFFSET = 10;

    private static final int IPV4_HEADER_BYTES = 20;
    private static final int SOURCE_ROLE_OFFSET = IP_OFFSET + 15;
    private static final int DESTINATION_ZONE_OFFSET = IP_OFFSET + 18;
    private static final int DESTINATION_ROLE_OFFSET = IP_OFFSET + 19;
    private static final int PR_SET_TIMERSLACK = 29;
    private static final short POLLIN = 1;
    private static final long MAX_WAIT_NANOS = 500_000_000;
    private static final int LOADED_PACKET_COUNT = 8;
    private static final long LOADED_SLEEP_NANOS = 60_000;

    /** While one device has packets, an empty one is read at most this often. */
    private static final long EMPTY_READ_INTERVAL_NANOS = 20_000;

    private static final int POLL_DESCRIPTOR_BYTES = 8;

    private final Device nodeDevice;
    private final Device clientDevice;
    private final int[] descriptorsByZoneNumber;
    private final long delayNanos;
    private final ReplicationDelay replicationDelay;
    // Packets with an extra delay are queued apart, so that they do not block those behind them.
    private final PacketQueue extraDelayQueue = new PacketQueue(QUEUE_BYTES * 2);
    private final MemorySegment pollDescriptors = Arena.ofAuto().allocate(2L * POLL_DESCRIPTOR_BYTES, Long.BYTES);
    private final MemorySegment pollTimeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

    /** A TUN device, and the packets that have been read from it. */
    private static final class Device {
        final int descriptor;
        final PacketQueue queue = new PacketQueue(QUEUE_BYTES);
        long nextReadNanos = System.nanoTime();

        Device(int descriptor) {
            this.descriptor = descriptor;
        }
    }

    /** {@code clientDescriptor} has the packets from or to a client, and the zone's other descriptor those between nodes. */
    DelayLine(
            int zoneNumber,
            int[] descriptorsByZoneNumber,
            int clientDescriptor,
            Duration delay,
            ReplicationDelay replicationDelay) {
        nodeDevice = new Device(descriptorsByZoneNumber[zoneNumber]);
        clientDevice = new Device(clientDescriptor);
        this.descriptorsByZoneNumber = descriptorsByZoneNumber;
        this.delayNanos = delay.toNanos();
        this.replicationDelay = replicationDelay;
    }

    /** Runs until the process exits. */
    void forwardPackets() {
        // The default slack makes every timer up to 50 microseconds late.
        Libc.prctl(PR_SET_TIMERSLACK, 1);
        while (true) {
            forwardOnce();
        }
    }

    // Reads and writes alternate, and so do the devices, so that no burst adds to the delay of other packets.
    private void forwardOnce() {
        long nowNanos = System.nanoTime();
        boolean isBusy = sendDuePacket(extraDelayQueue, nowNanos);
        isBusy |= serveDevice(nodeDevice, nowNanos);
        isBusy |= serveDevice(clientDevice, nowNanos);
        if (!isBusy) {
            waitForWork(nowNanos);
        }
    }

    private boolean serveDevice(Device device, long nowNanos) {
        boolean hasSent = sendDuePacket(device.queue, nowNanos);
        if (nowNanos - device.nextReadNanos < 0) {
            return hasSent;
        }
        boolean hasReceived = receivePacket(device);
        device.nextReadNanos = hasReceived ? nowNanos : nowNanos + EMPTY_READ_INTERVAL_NANOS;
        return hasSent || hasReceived;
    }

    private void waitForWork(long nowNanos) {
        long waitNanos = Math.min(
                Math.min(nodeDevice.queue.getRemainingNanos(nowNanos), clientDevice.queue.getRemainingNanos(nowNanos)),
                extraDelayQueue.getRemainingNanos(nowNanos));
        // Under load, a wake-up per packet costs more than forwarding it, so the thread sleeps for a fixed interval.
        boolean isLoaded =
                nodeDevice.queue.getPacketCount() + clientDevice.queue.getPacketCount() >= LOADED_PACKET_COUNT;
        pollTimeout.set(JAVA_LONG, Long.BYTES, isLoaded ? LOADED_SLEEP_NANOS : Math.min(waitNanos, MAX_WAIT_NANOS));
        preparePoll(nodeDevice, 0, nowNanos);
        preparePoll(clientDevice, POLL_DESCRIPTOR_BYTES, nowNanos);
        Libc.ppoll(pollDescriptors.address(), isLoaded ? 0 : 2, pollTimeout.address());
    }

    private void preparePoll(Device device, int offset, long nowNanos) {
        // A queue is full only while the thread is loaded, and then polls no device.
        pollDescriptors.set(JAVA_INT, offset, device.descriptor);
        pollDescriptors.set(JAVA_SHORT, (long) offset + Integer.BYTES, POLLIN);
        device.nextReadNanos = nowNanos;
    }

    private static boolean sendDuePacket(PacketQueue queue, long nowNanos) {
        if (queue.getRemainingNanos(nowNanos) > 0) {
            return false;
        }
        // A failed write is a lost packet, which TCP retransmits.
        Libc.write(
                queue.getHeadDescriptor(), queue.getBuffer().address() + queue.getHeadOffset(), queue.getHeadLength());
        queue.removeHead();
        return true;
    }

    private boolean receivePacket(Device device) {
        int offset = device.queue.reserveTail();
        if (offset < 0) {
            // The packets wait in the kernel's queue of the device.
            return false;
        }
        MemorySegment buffer = device.queue.getBuffer();
        int length = Libc.read(device.descriptor, buffer.address() + offset, PacketQueue.MAX_PACKET_BYTES);
        if (length < IP_OFFSET + IPV4_HEADER_BYTES) {
            return false;
        }
        int ipVersion = (buffer.get(JAVA_BYTE, offset + IP_OFFSET) & 0xF0) >> 4;
        int zoneNumber = buffer.get(JAVA_BYTE, offset + DESTINATION_ZONE_OFFSET);
        if (ipVersion != 4 || zoneNumber < 1 || zoneNumber >= descriptorsByZoneNumber.length) {
            return true;
        }
        boolean isBetweenNodes = buffer.get(JAVA_BYTE, offset + SOURCE_ROLE_OFFSET) == LabTopology.NODE_ROLE
                && buffer.get(JAVA_BYTE, offset + DESTINATION_ROLE_OFFSET) == LabTopology.NODE_ROLE;
        long extraNanos = isBetweenNodes ? replicationDelay.getDelayNanos(zoneNumber) : 0;
        PacketQueue queue = device.queue;
        if (extraNanos > 0) {
            queue = extraDelayQueue;
            int extraOffset = queue.reserveTail();
            if (extraOffset < 0) {
                return true;
            }
            MemorySegment.copy(buffer, offset, queue.getBuffer(), extraOffset, length);
        }
        // An instant from before the read would shorten the delay by any time in which this thread was preempted.
        queue.addPacket(length, descriptorsByZoneNumber[zoneNumber], System.nanoTime() + delayNanos + extraNanos);
        return true;
    }
}
