package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedPageSizeTest extends FakeClusterFixture {
    @Test
    void requestsFewerOutcomesIfTheyHaveThousandsOfFields() {
        SchemaDescriptor.Stream stream = FakeCluster.SCHEMA.streams().get(0);
        List<Field> stateFields = IntStream.range(0, 3_000)
                .mapToObj(index -> new Field("s" + index, FieldType.INT, false, true))
                .toList();
        SchemaDescriptor schema = new SchemaDescriptor(
                1,
                List.of(new SchemaDescriptor.Stream(
                        STREAM, stream.fields(), stream.keys(), stateFields, stream.decisions())));
        IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.getNode(nodeId).schema = schema);
        replaceClient(cluster.createBuilder());
        CompletableFuture<Long> partitionLimit = new CompletableFuture<>();
        cluster.handler = request -> {
            ByteReader body = new ByteReader(request.body());
            ReadBounds.skip(body);
            body.readVarLong();
            body.readVarLong();
            partitionLimit.complete(body.readVarLong());
            request.answerFeed(writer -> writer.writeVarLong(0));
        };

        client.readOutcomes(STREAM, null, 1_000, ReadOptions.DEFAULTS);

        assertThat(partitionLimit.join() * FakeCluster.PARTITION_COUNT * stateFields.size())
                .isBetween(1L, 500_000L);
    }
}
