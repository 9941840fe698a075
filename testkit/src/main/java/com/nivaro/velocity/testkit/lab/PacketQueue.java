package com.nivaro.velocity.testkit.lab;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A bounded FIFO queue of packets in a native ring buffer, each with a deadline. Confined to one thread. */
final class PacketQueue {
    static final int MAX_PACKET_BYTES = 65536;

    private static final int MAX_PACKET_COUNT = 1 << 16;
    private static final int INDEX_MASK = MAX_PACKET_COUNT - 1;

    private final MemorySegment buffer;
    private final int capacityBytes;
    private final long[] deadlineNanos = new long[MAX_PACKET_COUNT];
    private final int[] offsets = new int[MAX_PACKET_COUNT];
    private final int[] lengths = new int[MAX_PACKET_COUNT];
    private final int[] descriptors = new int[MAX_PACKET_COUNT];
    private int headIndex;
    private int packetCount;
    private int tailOffset;

    PacketQueue(int capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.buffer = Arena.ofAuto().allocate(capacityBytes);
    }

    MemorySegment getBuffer() {
        return buffer;
    }

    /** Returns the offset of {@link #MAX_PACKET_BYTES} free bytes for the next packet, or -1 if the queue is full. */
    int reserveTail() {
        if (packetCount == 0) {
            tailOffset = 0;
            return 0;
        }
        int headOffset = offsets[headIndex];
        if (tailOffset > headOffset && capacityBytes - tailOffset < MAX_PACKET_BYTES) {
            tailOffset = 0;
        }
        boolean isFull = packetCount == MAX_PACKET_COUNT
                || (tailOffset <= headOffset && headOffset - tailOffset < MAX_PACKET_BYTES);
        return isFull ? -1 : tailOffset;
    }

    /** Adds the packet that was written at the offset that {@link #reserveTail} returned. */
    void addPacket(int length, int destinationDescriptor, long deadline) {
        int index = (headIndex + packetCount++) & INDEX_MASK;
        deadlineNanos[index] = deadline;
        offsets[index] = tailOffset;
        lengths[index] = length;
        descriptors[index] = destinationDescriptor;
        tailOffset += length;
    }

    /** Returns the time until the first packet's deadline, or {@link Long#MAX_VALUE} if the queue is empty. */
    long getRemainingNanos(long nowNanos) {
        return packetCount == 0 ? Long.MAX_VALUE : deadlineNanos[headIndex] - nowNanos;
    }

    int getPacketCount() {
        return packetCount;
    }

    int getHeadOffset() {
        return offsets[headIndex];
    }

    int getHeadLength() {
        return lengths[headIndex];
    }

    int getHeadDescriptor() {
        return descriptors[headIndex];
    }

    void removeHead() {
        headIndex = (headIndex + 1) & INDEX_MASK;
        packetCount--;
    }
}
