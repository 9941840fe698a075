package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A request that a {@link FakeNode} has received, and the ways to respond to it. */
record FakeRequest(
        Socket socket,
        int nodeId,
        int shardIndex,
        FrameType type,
        long id,
        int partition,
        long timeoutMillis,
        byte[] body) {
    static final long AS_OF = 1_000;

    void answer(Consumer<ByteWriter> answerWriter) {
        FakeNode.sendFrame(
                socket,
                FrameType.RESPONSE,
                writer -> answerWriter.accept(writer.writeVarLong(id).writeByte(Responses.STATUS_OK)));
    }

    void refuse(ErrorCode code) {
        refuse(code, NodeAddress.NO_NODE, 0);
    }

    void refuse(ErrorCode code, int ownerNodeId, long epoch) {
        refuse(code, "scripted refusal", ownerNodeId, epoch);
    }

    void refuse(ErrorCode code, String message, int ownerNodeId, long epoch) {
        FakeNode.sendFrame(
                socket,
                FrameType.RESPONSE,
                writer -> writer.writeVarLong(id)
                        .writeByte(code.getWireCode())
                        .writeString(message)
                        .writeVarLong(ownerNodeId)
                        .writeVarLong(epoch));
    }

    /** Answers at epoch 1 with a count of 1 and a spend of 2^64. */
    void answerAppend(long offset) {
        answerAppend(offset, 0);
    }

    void answerAppend(long offset, int paddingBytes) {
        answer(writer -> writeAggregates(writer.writeVarLong(1)
                        .writeVarLong(offset)
                        .writeVarLong(AS_OF)
                        .writeBoolean(false))
                .writeBytes(new byte[paddingBytes], 0, paddingBytes));
    }

    /** Answers as a node that has input from the nodes 1 to 3, unless one of them is {@code unreachableId}. */
    void answerStatus(int unreachableId) {
        Map<String, Long> counters = IntStream.rangeClosed(1, 3)
                .filter(id -> id != unreachableId)
                .boxed()
                .collect(Collectors.toMap(id -> NodeConditions.RUNNING_NODE_PREFIX + id, id -> 1L));
        answer(new ShardStatus(List.of(), counters)::write);
    }

    /** Answers with a page of a feed that has one timeline. */
    void answerFeed(Consumer<ByteWriter> outcomeListWriter) {
        answerRead(writer -> {
            outcomeListWriter.accept(writer);
            writer.writeList(List.of(new Timeline(Timeline.CURRENT_CLUSTER, 0)), Timeline::write);
        });
    }

    void answerRead(Consumer<ByteWriter> restWriter) {
        answerRead(1, restWriter);
    }

    void answerRead(long epoch, Consumer<ByteWriter> restWriter) {
        answer(writer -> restWriter.accept(writer.writeVarLong(epoch)
                .writeVarLong(Timelines.getOffsetGap(0, epoch) + 5)
                .writeVarLong(AS_OF)
                .writeBoolean(true)
                .writeVarLong(3)));
    }

    void answerAggregates() {
        answerRead(writer -> writeAggregates(writer).writeVarLong(0));
    }

    Map<Integer, Long> getMinPositions() {
        ByteReader reader = new ByteReader(body);
        reader.readVarLong();
        return reader.readList(entry -> Map.entry(entry.readVarInt(), entry.readVarLong())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static ByteWriter writeAggregates(ByteWriter writer) {
        AggregateValues.writeInteger(writer.writeVarLong(2), 1, 0);
        AggregateValues.writeInteger(writer, 0, 1);
        return writer;
    }
}
