package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three real shards with one partition, in virtual time. Its stream has the fields {@code card} and {@code note}. */
final class ShardGroup {
    private static final long TICK_NANOS = 1_000_000;
    private static final int MAX_TICK_COUNT = 20_000;

    final List<BenchmarkShard> shards;

    /** The shard that gets the requests, at first that of the preferred owner. */
    BenchmarkShard receiver;

    long maxResponseBytes;
    boolean areLinksCut;

    /** Delivers clock messages although {@link #areLinksCut}, as from a node that shares only another partition. */
    boolean deliversClockMessages;

    ShardGroup(Schema schema) {
        shards = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> new BenchmarkShard(FakeShardHost.createLayout(1), schema, nodeId, 0, 1))
                .toList();
        receiver = shards.getFirst();
        runTicks(5000);
    }

    void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            runTick();
        }
    }

    void sendAppend(String id, String note) {
        sendRequest(FrameType.APPEND, body -> {
            PackedText.write(body.writeVarLong(0).writeByte(0), id);
            PackedText.write(body, "card");
            if (!note.isEmpty()) {
                PackedText.write(body.writeVarLong(3), note);
            }
        });
    }

    void sendRequest(FrameType type, Consumer<ByteWriter> bodyEncoder) {
        int prefixOffset = type.beginFrame(receiver.requests);
        bodyEncoder.accept(receiver.requests.writeVarLong(1).writeVarLong(0).writeVarLong(MAX_TICK_COUNT));
        receiver.requests.endLengthPrefix(prefixOffset);
    }

    void awaitAnswers(int expectedCount) {
        int answerCount = 0;
        for (int tick = 0; tick < MAX_TICK_COUNT && answerCount < expectedCount; tick++) {
            runTick();
            maxResponseBytes = Math.max(maxResponseBytes, receiver.responses.getSize());
            ByteReader reader = new ByteReader(receiver.responses.getArray(), 0, receiver.responses.getSize());
            for (ByteReader frame = new ByteReader(); reader.hasRemaining(); answerCount++) {
                FrameType.read(reader.readFrame(frame));
                frame.readVarLong();
                int status = frame.readByte();
                if (status != Responses.STATUS_OK) {
                    throw Responses.readRefusal(status, frame);
                }
            }
            receiver.responses.clear();
        }
        assertThat(answerCount).isEqualTo(expectedCount);
    }

    private static byte[] filterClockMessages(byte[] frames) {
        ByteWriter clockFrames = new ByteWriter();
        for (ByteReader reader = new ByteReader(frames); reader.hasRemaining(); ) {
            int startOffset = reader.getOffset();
            PeerMessageType type = PeerMessageType.read(reader.readFrame(new ByteReader()));
            if (type == PeerMessageType.CLOCK_REQUEST || type == PeerMessageType.CLOCK_REPLY) {
                clockFrames.writeBytes(frames, startOffset, reader.getOffset() - startOffset);
            }
        }
        return clockFrames.toByteArray();
    }

    private void runTick() {
        NativeMemory.refillReserve(64L << 20);
        for (BenchmarkShard shard : shards) {
            List<byte[]> input = new ArrayList<>();
            for (BenchmarkShard sender : shards) {
                if (!areLinksCut) {
                    input.add(sender.peerBuffers[shard.nodeId].toByteArray());
                } else if (deliversClockMessages) {
                    input.add(filterClockMessages(sender.peerBuffers[shard.nodeId].toByteArray()));
                }
                sender.peerBuffers[shard.nodeId].clear();
            }
            input.add(shard.shardBuffers[0].toByteArray());
            shard.shardBuffers[0].clear();
            shard.nowNanos += TICK_NANOS;
            shard.runIteration(input);
        }
    }
}
