package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Reads the pages of an export from a cluster. It is public for the {@code velocity} command, and applications do not use it. Thread-safe. */
public final class HistoryReader {
    private final VelocityClient client;

    /** A page with the replica that has given it, and that replica's position. */
    public record Result(HistoryPage page, Position position, int nodeId) {}

    public HistoryReader(VelocityClient client) {
        this.client = client;
    }

    public CompletableFuture<Result> readPage(int partition, HistoryRequestBody request, ReadOptions options) {
        return client.getCalls()
                .startCall(
                        "read_history",
                        options.timeout(),
                        call -> MetadataCalls.requireFeature(call, Feature.HISTORY_READS)
                                .thenCompose(ignored -> call.submitRead(
                                        FrameType.READ_HISTORY,
                                        partition,
                                        false,
                                        request.write(new ByteWriter()),
                                        options,
                                        (answer, answerPartition, nodeId) -> {
                                            Position position = ReadHeader.read(answer, partition)
                                                    .position();
                                            return new Result(HistoryPage.read(answer), position, nodeId);
                                        })));
    }

    /** Returns the layout that the client has received. It must have connected. */
    public ClusterLayout getLayout() {
        return getMetadata().getLayout();
    }

    /** Returns what precedes each printed hash of a sensitive value of {@code stream}. */
    public String getHashPrefix(String stream) {
        return getMetadata().getHasher(stream).formatHash("");
    }

    private ClusterMetadata getMetadata() {
        return Objects.requireNonNull(client.getSubmitter().getMetadata());
    }
}
