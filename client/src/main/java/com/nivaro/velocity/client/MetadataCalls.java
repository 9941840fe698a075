package com.nivaro.velocity.client;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.FrameType;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import java.util.concurrent.CompletableFuture;

/** Requests to the metadata group, which are routed like those to a partition. */
final class MetadataCalls {
    private static final Request.Decoder<MetadataState> DECODER =
            (answer, partition, nodeId) -> MetadataState.read(answer);

    private MetadataCalls() {}

    static CompletableFuture<MetadataState> submitCommand(Call call, MetadataCommand command, boolean isDryRun) {
        ByteWriter body = new ByteWriter().writeBoolean(isDryRun);
        command.write(body);
        return call.submitWrite(FrameType.METADATA_COMMAND, METADATA_PARTITION, body, DECODER);
    }

    static CompletableFuture<MetadataState> readMetadata(Call call) {
        return call.submitter()
                .submit(new Request<>(
                        Request.Kind.READ,
                        FrameType.READ_METADATA,
                        METADATA_PARTITION,
                        new ByteWriter(0),
                        call.deadlineNanos(),
                        DECODER));
    }
}
