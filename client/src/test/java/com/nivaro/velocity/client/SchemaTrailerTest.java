package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaTrailerTest extends FakeClusterFixture {
    @Test
    void adoptsWhatUpgradedNodesAddToTheSameVersion() {
        SchemaDescriptor.Stream old = FakeCluster.SCHEMA.streams().get(0);
        List<SchemaDescriptor.Field> fields =
                old.fields().stream().map(field -> field.withDefaultText("x")).toList();
        SchemaDescriptor upgraded = new SchemaDescriptor(
                FakeCluster.SCHEMA.version(),
                List.of(new SchemaDescriptor.Stream(
                        old.name(), fields, old.keys(), old.stateFields(), old.decisions(), true, true)));

        ClusterMetadata metadata =
                new ClusterMetadata(cluster.layout, FakeCluster.SCHEMA, false).updateSchema(upgraded, List.of());

        assertThat(metadata.getSchema()).isEqualTo(upgraded);
        assertThat(metadata.getStream(old.name()).keepsKeySpelling()).isTrue();
    }
}
