package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small requests with answers of 240 KB, at three real shards in virtual time. */
class LargeAnswersTest {
    private static final int REQUEST_COUNT = 300;
    private static final long TICK_NANOS = 1_000_000;
    private static final int MAX_TICK_COUNT = 20_000;

    /** The budget of 32 MiB and one group of lookups. All answers together have 72 MB. */
    private static final long MAX_WRITE_BYTES_PER_POLL = 44L << 20;

    private static final Schema SCHEMA = Schema.parse(
            """
            streams:
              charges:
                fields: {card: string, note: {type: string, optional: true}}
                primary_key: card
                aggregates:
                  card:
            """
                    + IntStream.rangeClosed(1, 16)
                            .mapToObj(days -> "        note_%s: {function: last, field: note, window: %sd}\n"
                                    .formatted(days, days))
                            .collect(Collectors.joining()),
            "test");

    private final List<BenchmarkShard> shards = IntStream.rangeClosed(1, 3)
            .mapToObj(nodeId -> new BenchmarkShard(FakeShardHost.createLayout(1), SCHEMA, nodeId, 0, 1))
            .toList();
    private final BenchmarkShard receiver = shards.getFirst();
    private long maxResponseBytes;

    @BeforeEach
    void appendLargeEvent() {
        for (int tick = 0; tick < 5000; tick++) {
            runTick();
        }
        sendAppend("large", "x".repeat(15_000));
        awaitAnswers(1);
    }

    @Test
    void boundsTheAnswersOfOnePollToNewAppends() {
        IntStream.range(0, REQUEST_COUNT).forEach(index -> sendAppend("e" + index, ""));

        awaitAnswers(REQUEST_COUNT);

        assertThat(maxResponseBytes).isBetween(240_000L, MAX_WRITE_BYTES_PER_POLL);
    }

    @Test
    void boundsTheAnswersOfOnePollToReads() {
        for (int index = 0; index < REQUEST_COUNT; index++) {
            sendRequest(FrameType.READ_AGGREGATES, body -> {
                ReadBounds.write(body, 0, 0, new long[] {0});
                PackedText.write(body.writeVarLong(0).writeVarLong(0).writeByte(0), "card");
            });
        }

        awaitAnswers(REQUEST_COUNT);

        assertThat(maxResponseBytes).isBetween(240_000L, 1L << 20);
    }

    private void sendAppend(String id, String note) {
        sendRequest(FrameType.APPEND, body -> {
            PackedText.write(body.writeVarLong(0).writeByte(0), id);
            PackedText.write(body, "card");
            if (!note.isEmpty()) {
                PackedText.write(body.writeVarLong(3), note);
            }
        });
    }

    private void sendRequest(FrameType type, Consumer<ByteWriter> bodyEncoder) {
        int prefixOffset = type.beginFrame(receiver.requests);
        bodyEncoder.accept(receiver.requests.writeVarLong(1).writeVarLong(0).writeVarLong(MAX_TICK_COUNT));
        receiver.requests.endLengthPrefix(prefixOffset);
    }

    private void awaitAnswers(int expectedCount) {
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

    private void runTick() {
        NativeMemory.refillReserve(64L << 20);
        for (BenchmarkShard shard : shards) {
            List<byte[]> input = new ArrayList<>();
            for (BenchmarkShard sender : shards) {
                input.add(sender.peerBuffers[shard.nodeId].toByteArray());
                sender.peerBuffers[shard.nodeId].clear();
            }
            input.add(shard.shardBuffers[0].toByteArray());
            shard.shardBuffers[0].clear();
            shard.nowNanos += TICK_NANOS;
            shard.runIteration(input);
        }
    }
}
