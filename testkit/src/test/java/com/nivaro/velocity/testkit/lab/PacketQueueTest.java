package com.nivaro.velocity.testkit.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PacketQueueTest {
    private record Packet(int number, int length) {}

    @Test
    void keepsPacketsIntactAndInOrderAcrossWrapAround() {
        PacketQueue queue = new PacketQueue(4 * PacketQueue.MAX_PACKET_BYTES);
        MemorySegment buffer = queue.getBuffer();
        Queue<Packet> expectedPackets = new ArrayDeque<>();
        SplittableRandom random = new SplittableRandom(1);
        int fullCount = 0;
        for (int number = 0; number < 20_000; number++) {
            int offset = queue.reserveTail();
            fullCount += offset < 0 ? 1 : 0;
            if (offset >= 0 && (expectedPackets.isEmpty() || random.nextInt(3) > 0)) {
                int length = random.nextInt(1, PacketQueue.MAX_PACKET_BYTES + 1);
                buffer.asSlice(offset, PacketQueue.MAX_PACKET_BYTES).fill((byte) number);
                queue.addPacket(length, number, number);
                expectedPackets.add(new Packet(number, length));
            } else {
                Packet expected = expectedPackets.remove();
                assertThat(new Packet(queue.getHeadDescriptor(), queue.getHeadLength()))
                        .isEqualTo(expected);
                assertThat(queue.getRemainingNanos(0)).isEqualTo(expected.number());
                assertThat(buffer.get(ValueLayout.JAVA_BYTE, queue.getHeadOffset()))
                        .isEqualTo((byte) expected.number());
                assertThat(buffer.get(ValueLayout.JAVA_BYTE, queue.getHeadOffset() + expected.length() - 1))
                        .isEqualTo((byte) expected.number());
                queue.removeHead();
            }
        }
        assertThat(fullCount).isPositive();
    }
}
