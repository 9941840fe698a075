package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Arrays;
import java.util.List;

/**
 * Passes peer frames to the owner or a follower, which the first byte of a message selects. A frame may be refused as
 * malformed. Peers are trusted, so a well-formed replication message that lies may also violate an invariant or commit
 * an undecodable entry, both of which stop the node on purpose.
 */
public final class PeerFrameTarget implements FuzzTarget {
    private static final int REPLICATION = 1;

    @Override
    public List<byte[]> createSeeds() {
        ByteWriter delta = Inputs.writeTexts(encodeBytes(0, 4), "merchant")
                .writeVarLong(Scheduler.toWallMillis(0))
                .writeSignedVarLong(5);
        ByteWriter forwardedAppend =
                encodeBytes(0, 7, 2, 0).writeLong(1).writeByte(1).writeByte(0);
        int prefixOffset = FrameType.APPEND.beginFrame(forwardedAppend);
        Inputs.writeAppend(forwardedAppend.writeByte(100), "e2", "4000").endLengthPrefix(prefixOffset);
        return List.of(
                        encodeBytes(0, 3, 2, 0, 0, 0, 0, 1, 3, 1, 0, 2 << 4, 3, 9)
                                .writeVarLong(2 * (delta.getSize() + 1L))
                                .writeSizedBytes(delta.toByteArray())
                                .writeSizedBytes(delta.toByteArray()),
                        encodeBytes(0, 2, 2, 0).writeLong(Scheduler.toWallMillis(0)),
                        encodeBytes(0, 4, 2, 0, 0, 1, 1, 2),
                        encodeBytes(0, 5, 2, 0, 0).writeLong(1).writeLong(2).writeBytes(new byte[] {1, 1, 1, 1, 1, 1, 0
                        }),
                        encodeBytes(0, 10, 2, 0, 0, 0),
                        forwardedAppend,
                        encodeBytes(1, 1, 1, 0, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0),
                        encodeBytes(0, 1, 2, 0, 2, 1, 4, 1, 1, 0, 0, 0)
                                .writeLong(1)
                                .writeByte(0),
                        encodeBytes(1, 1, 3, 0, 3, 2, 0)
                                .writeLong(1)
                                .writeByte(5)
                                .writeByte(1),
                        encodeBytes(0, 1, 3, 0, 6, 1).writeLong(1),
                        encodeBytes(0, 1, 3, 0, 8, 1, 0, 0))
                .stream()
                .map(Inputs::joinMessages)
                .toList();
    }

    @Override
    public void runInput(byte[] input) {
        boolean hasReplicationMessage = false;
        try (FuzzedCluster fuzzed = new FuzzedCluster()) {
            byte[] append = Inputs.writeAppend(new ByteWriter(), "e1", "4000").toByteArray();
            fuzzed.awaitStatus(fuzzed.sendRequest(1, FrameType.APPEND, append));
            for (byte[] message : Inputs.splitMessages(input).stream().limit(8).toList()) {
                hasReplicationMessage |= message.length > 1 && message[1] == REPLICATION;
                ByteWriter frame = new ByteWriter().writeInt(message.length - 1);
                fuzzed.cluster
                        .getNode(1 + (message[0] & 1))
                        .receiveFrames(
                                0,
                                frame.writeBytes(message, 1, message.length - 1).toByteArray());
                fuzzed.scheduler.runFor(10 * Scheduler.MILLISECOND);
            }
        } catch (RuntimeException exception) {
            boolean isRefusal =
                    exception instanceof MalformedDataException && isThrownIn(exception, "receivePeerFrame");
            boolean isCausedByLie = hasReplicationMessage
                    && (exception instanceof IllegalStateException || isThrownIn(exception, "applyEntry"));
            if (!isRefusal && !isCausedByLie) {
                throw exception;
            }
        }
    }

    private static boolean isThrownIn(Throwable failure, String methodName) {
        return Arrays.stream(failure.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(methodName));
    }
}
