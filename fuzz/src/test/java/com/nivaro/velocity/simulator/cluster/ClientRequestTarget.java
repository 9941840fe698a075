package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;
import static com.nivaro.velocity.fuzz.Inputs.writeAppend;
import static com.nivaro.velocity.fuzz.Inputs.writeRefund;
import static com.nivaro.velocity.fuzz.Inputs.writeTexts;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.Arrays;
import java.util.List;

/**
 * Sends requests to real shards. A message is a byte that selects the type, the node and whether to wait, and then the
 * body. Each request must get one response, and a follower must then restart from the resulting state and serve.
 */
public final class ClientRequestTarget implements FuzzTarget {
    private static final FrameType[] TYPES = FrameType.values();
    private static final int PIPELINED = 0x40;
    private static final int TO_FOLLOWER = 0x80;

    @Override
    public List<byte[]> createSeeds() {
        ByteWriter append = writeAppend(beginMessage(FrameType.APPEND), "e1", "4000");
        ByteWriter timedAppend = writeTexts(
                beginMessage(FrameType.APPEND).writeByte(0).writeByte(1),
                "0f8fad5b-d9cb-469f-a165-70867728950e",
                "caf\u00e9");
        writeTexts(timedAppend.writeVarLong(Scheduler.toWallMillis(0)).writeByte(3), "12345");
        ByteWriter guardedAppend =
                writeTexts(beginMessage(FrameType.APPEND).writeByte(0).writeByte(4), "e2", "4000");
        guardedAppend.writeByte(1).writeSizedBytes(new byte[] {0, 100});
        writeTexts(guardedAppend.writeByte(3), "merchant").writeByte(4).writeSignedVarLong(30);
        ByteWriter keyDecision =
                writeTexts(beginMessage(FrameType.DECIDE).writeByte(0).writeByte(2), "k1", "4000");
        return List.of(
                Inputs.joinMessages(guardedAppend, keyDecision.writeBoolean(false), guardedAppend),
                Inputs.joinMessages(
                        append,
                        writeRefund(beginMessage(FrameType.BIND)),
                        writeRefund(beginMessage(FrameType.DECIDE)),
                        beginMessage(FrameType.CHECKPOINT),
                        writeRefund(beginMessage(FrameType.DECIDE)),
                        writeTexts(beginRead(FrameType.READ_BINDING), "r1"),
                        writeTexts(beginRead(FrameType.READ_OUTCOME), "r1"),
                        beginRead(FrameType.READ_OUTCOME_FEED, 0, 0, 100)),
                Inputs.joinMessages(
                        append,
                        append,
                        writeTexts(beginRead(FrameType.READ_EVENT, 0), "e1", "4000"),
                        writeTexts(beginRead(FrameType.READ_AGGREGATES, 0, 0, 0), "4000"),
                        writeTexts(beginRead(FrameType.READ_AGGREGATES, 0, 1, 1), "merchant")),
                Inputs.joinMessages(timedAppend.writeByte(4).writeSignedVarLong(1), beginMessage(FrameType.STATUS)));
    }

    @Override
    public void runInput(byte[] input) {
        try (FuzzedCluster fuzzed = new FuzzedCluster()) {
            for (byte[] message : Inputs.splitMessages(input).stream().limit(32).toList()) {
                fuzzed.sendRequest(
                        (message[0] & TO_FOLLOWER) == 0 ? 1 : 2,
                        TYPES[(message[0] & (PIPELINED - 1)) % TYPES.length],
                        Arrays.copyOfRange(message, 1, message.length));
                if ((message[0] & PIPELINED) == 0) {
                    fuzzed.awaitResponses();
                }
            }
            fuzzed.awaitResponses();
            fuzzed.awaitStatus(fuzzed.sendRequest(3, FrameType.CHECKPOINT, new byte[0]));
            fuzzed.cluster.getNode(3).kill();
            fuzzed.cluster.getNode(3).start();
            fuzzed.waitUntil("every node serves", fuzzed.cluster::isServing);
            byte[] read = writeTexts(encodeBytes(0, 0, 0, 1, 1), "merchant").toByteArray();
            assertThat(fuzzed.awaitStatus(fuzzed.sendRequest(3, FrameType.READ_AGGREGATES, read)))
                    .isEqualTo(Responses.STATUS_OK);
        }
    }

    private static ByteWriter beginMessage(FrameType type) {
        return encodeBytes(Arrays.asList(TYPES).indexOf(type));
    }

    /** Starts a read with a staleness bound and one minimum position. */
    private static ByteWriter beginRead(FrameType type, int... nextBytes) {
        return beginMessage(type)
                .writeBytes(encodeBytes(5, 1, 0, 1).toByteArray())
                .writeBytes(encodeBytes(nextBytes).toByteArray());
    }
}
