package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.FrameType;
import com.nivaro.velocity.protocol.SchemaProgress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The progress of a change of the schema. */
final class SchemaCalls {
    private SchemaCalls() {}

    static CompletableFuture<List<SchemaProgress>> readProgress(Call call) {
        List<CompletableFuture<SchemaProgress>> reads = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .mapToObj(partition -> call.submitRead(
                        FrameType.READ_SCHEMA_PROGRESS,
                        partition,
                        true,
                        new ByteWriter(0),
                        ReadOptions.DEFAULTS,
                        (answer, answerPartition, nodeId) -> {
                            ReadHeader.read(answer, answerPartition);
                            return SchemaProgress.read(answer);
                        }))
                .toList();
        return Futures.whenAllDone(
                reads, () -> reads.stream().map(Futures::getResult).toList());
    }
}
