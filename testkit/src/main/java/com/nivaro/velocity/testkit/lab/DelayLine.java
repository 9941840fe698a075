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
 * Reads the packets that leave one zone from its TUN device, and writes each to its destination's device after the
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

    private final int sourceDescriptor;
    private final int[] descriptorsByZoneNumber;
    private final long delayNanos;
    private final ReplicationDelay replicationDelay;
    private final PacketQueue regularQueue = new PacketQueue(QUEUE_BYTES);
    // Packets with an extra delay are queued apart, so that they do not block those behind them.
    private final PacketQueue extraDelayQueue = new PacketQueue(QUEUE_BYTES * 2);
    private final MemorySegment pollDescriptor = Arena.ofAuto().allocate(JAVA_INT, 2);
    private final MemorySegment pollTimeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

    DelayLine(int zoneNumber, int[] descriptorsByZoneNumber, Duration delay, ReplicationDelay replicationDelay) {
        this.sourceDescriptor = descriptorsByZoneNumber[zoneNumber];
        this.descriptorsByZoneNumber = descriptorsByZoneNumber;
        this.delayNanos = delay.toNanos();
        this.replicationDelay = replicationDelay;
        pollDescriptor.set(JAVA_INT, 0, sourceDescriptor);
        pollDescriptor.set(JAVA_SHORT, Integer.BYTES, POLLIN);
    }

    /** Runs until the process exits. */
    void forwardPackets() {
        // The default slack makes every timer up to 50 microseconds late.
        Libc.prctl(PR_SET_TIMERSLACK, 1);
        while (true) {
            forwardOnce();
        }
    }

    // Reads and writes alternate, so that a burst of either does not add to the delay of the other.
    private void forwardOnce() {
        long nowNanos = System.nanoTime();
        boolean isBusy = sendDuePacket(regularQueue, nowNanos);
        isBusy |= sendDuePacket(extraDelayQueue, nowNanos);
        int offset = regularQueue.reserveTail();
        isBusy |= offset >= 0 && receivePacket(offset);
        if (!isBusy) {
            waitForWork(nowNanos, offset >= 0);
        }
    }

    private void waitForWork(long nowNanos, boolean canReceive) {
        long waitNanos =
                Math.min(regularQueue.getRemainingNanos(nowNanos), extraDelayQueue.getRemainingNanos(nowNanos));
        // Under load, a wake-up per packet costs more than forwarding it, so the thread sleeps for a fixed interval.
        boolean isLoaded = regularQueue.getPacketCount() >= LOADED_PACKET_COUNT;
        pollTimeout.set(JAVA_LONG, Long.BYTES, isLoaded ? LOADED_SLEEP_NANOS : Math.min(waitNanos, MAX_WAIT_NANOS));
        // While the queue is full, packets wait in the device's queue.
        Libc.ppoll(pollDescriptor.address(), canReceive && !isLoaded ? 1 : 0, pollTimeout.address());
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

    private boolean receivePacket(int offset) {
        MemorySegment buffer = regularQueue.getBuffer();
        int length = Libc.read(sourceDescriptor, buffer.address() + offset, PacketQueue.MAX_PACKET_BYTES);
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
        PacketQueue queue = regularQueue;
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
