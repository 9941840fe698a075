package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.call.ReadConstraints;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The progress of a change of the schema. */
public final class SchemaCalls {
    private SchemaCalls() {}

    public static CompletableFuture<SchemaDescriptor> refreshSchema(Call call) {
        return call.submitter().confirmSchema(call.deadlineNanos()).thenApply(ClusterMetadata::getSchema);
    }

    public static CompletableFuture<List<SchemaProgress>> readProgress(Call call) {
        List<CompletableFuture<SchemaProgress>> reads = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .mapToObj(partition -> readProgress(call, partition, ReadConstraints.CURRENT))
                .toList();
        return FutureResults.whenAllDone(
                reads, () -> reads.stream().map(FutureResults::getResult).toList());
    }

    /** Returns the revision that one replica has applied. A read that allows staleness does not wait for deltas. */
    public static CompletableFuture<Long> readRevision(Call call, int partition, int nodeId) {
        return readProgress(call, partition, new ReadConstraints.Fixed(1, null, nodeId))
                .thenApply(progress -> progress.readiness().revision());
    }

    private static CompletableFuture<SchemaProgress> readProgress(
            Call call, int partition, ReadConstraints constraints) {
        return call.submitRead(
                FrameType.READ_SCHEMA_PROGRESS,
                partition,
                true,
                new ByteWriter(0),
                constraints,
                (answer, answerPartition, nodeId) -> {
                    ReadHeader.read(answer, answerPartition);
                    return SchemaProgress.read(answer);
                });
    }
}
