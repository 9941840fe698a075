package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.call.ReadConstraints;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ErasureAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Erases a primary key in its partition. Below feature level 4, it then tells all others if a secondary key contains the key. */
final class EraseCall {
    /** The search for the key's data must not delay the answer for long. */
    private static final long SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record SearchStep(boolean hasData, long endOffset) {}

    private EraseCall() {}

    static CompletableFuture<ErasureResult> eraseAndDescribeKey(Call call, String streamName, String key) {
        StreamCodec stream = call.cluster().getStream(streamName);
        return eraseKey(call, streamName, key).thenCompose(token -> {
            long deadlineNanos = Math.min(call.deadlineNanos(), MonotonicClock.nanoTime() + SEARCH_TIMEOUT_NANOS);
            Call search = new Call(call.submitter(), call.cluster(), deadlineNanos);
            return MetadataCalls.requireFeature(search, Feature.FORWARDED_TOMBSTONES)
                    .thenCompose(ignored -> searchData(search, stream, key, 0))
                    .handle((hadData, failure) -> new ErasureResult(token, stream.getKeyName(0), hadData));
        });
    }

    static CompletableFuture<Token> eraseKey(Call call, String streamName, String key) {
        StreamCodec stream = call.cluster().getStream(streamName);
        ByteWriter body = new ByteWriter().writeVarLong(stream.getId());
        int partition = call.cluster().writePartitionKey(body, stream.getKeyLabel(0), stream.encodePrimaryKey(key));
        return MetadataCalls.requireFeature(call, Feature.ERASURE)
                .thenCompose(ignored -> submitRequest(call, FrameType.ERASE, partition, body))
                .thenCompose(answer -> broadcastTombstone(call, answer));
    }

    private static CompletableFuture<Boolean> searchData(Call call, StreamCodec stream, String key, long endOffset) {
        ByteWriter query = new ByteWriter().writeVarLong(stream.getId());
        int partition = call.cluster().writePartitionKey(query, stream.getKeyLabel(0), stream.encodePrimaryKey(key));
        return call.submitRead(
                        FrameType.READ_ERASED_KEY,
                        partition,
                        false,
                        query.writeVarLong(endOffset),
                        ReadConstraints.CURRENT,
                        (answer, answerPartition, nodeId) -> {
                            ReadHeader.read(answer, answerPartition);
                            return new SearchStep(answer.readBoolean(), answer.readCounter());
                        })
                .thenCompose(step -> step.hasData() || step.endOffset() == 0
                        ? CompletableFuture.completedFuture(step.hasData())
                        : searchData(call, stream, key, step.endOffset()));
    }

    private static CompletableFuture<Token> broadcastTombstone(Call call, ErasureAnswer first) {
        List<CompletableFuture<ErasureAnswer>> answers = IntStream.range(
                        0, first.deltaSequences().size())
                .filter(partition -> partition != first.position().partition())
                .mapToObj(partition -> submitRequest(
                        call,
                        FrameType.ADD_TOMBSTONE,
                        partition,
                        first.tombstone()
                                .write(new ByteWriter())
                                .writeVarLong(first.deltaSequences().get(partition))))
                .toList();
        return FutureResults.whenAllDone(answers, () -> {
            try {
                return answers.stream()
                        .map(answer -> createToken(call, FutureResults.getResult(answer)))
                        .reduce(createToken(call, first), Token::merge);
            } catch (VelocityException cause) {
                throw new VelocityException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the key is erased, but not yet in the secondary keys that contain it; repeat the request: "
                                + cause.getMessage());
            }
        });
    }

    private static CompletableFuture<ErasureAnswer> submitRequest(
            Call call, FrameType type, int partition, ByteWriter body) {
        return call.submitWrite(type, partition, body, (reader, answerPartition, nodeId) -> {
            ErasureAnswer answer = ErasureAnswer.read(reader, answerPartition);
            call.cluster().recordWrite(answer.position());
            return answer;
        });
    }

    private static Token createToken(Call call, ErasureAnswer answer) {
        return Token.of(call.cluster().getClusterId(), answer.position());
    }
}
