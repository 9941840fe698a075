package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.call.ReadConstraints;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The progress of a change of the schema. */
public final class SchemaCalls {
    private SchemaCalls() {}

    /** A node announces its schema before it answers a later PING. Two zones answer whenever a write can commit. */
    public static CompletableFuture<SchemaDescriptor> refreshSchema(Call call) {
        CompletableFuture<SchemaDescriptor> schema = new CompletableFuture<>();
        List<NodeAddress> nodes = call.cluster().getLayout().getNodes();
        long requiredZoneCount =
                nodes.stream().map(NodeAddress::zone).distinct().count() / 2 + 1;
        Set<String> answeredZones = ConcurrentHashMap.newKeySet();
        CompletableFuture<?>[] answers = nodes.stream()
                .map(node -> call.submitOperatorRequest(
                                FrameType.PING, node.id(), 0, 0, (answer, partition, nodeId) -> true)
                        .thenRun(() -> {
                            if (answeredZones.add(node.zone()) && answeredZones.size() >= requiredZoneCount) {
                                schema.complete(call.cluster().getSchema());
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.anyOf(schema, CompletableFuture.allOf(answers))
                .handle((ignored, failure) ->
                        schema.isDone() ? schema : CompletableFuture.<SchemaDescriptor>failedFuture(failure))
                .thenCompose(Function.identity());
    }

    public static CompletableFuture<List<SchemaProgress>> readProgress(Call call) {
        List<CompletableFuture<SchemaProgress>> reads = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .mapToObj(partition -> call.submitRead(
                        FrameType.READ_SCHEMA_PROGRESS,
                        partition,
                        true,
                        new ByteWriter(0),
                        ReadConstraints.CURRENT,
                        (answer, answerPartition, nodeId) -> {
                            ReadHeader.read(answer, answerPartition);
                            return SchemaProgress.read(answer);
                        }))
                .toList();
        return FutureResults.whenAllDone(
                reads, () -> reads.stream().map(FutureResults::getResult).toList());
    }
}
