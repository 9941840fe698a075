package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaHolderTest {
    private static final String STREAM = "  %s: {fields: {card: {type: string, sensitive: true}}, primary_key: card}\n";

    private final ShardHost host = (ShardHost)
            Proxy.newProxyInstance(ShardHost.class.getClassLoader(), new Class<?>[] {ShardHost.class}, (_, _, _) -> 0L);

    /** The cluster was created by 0.1.0, and this node has only the text of the version that added a stream later. */
    @Test
    void refusesALoggedRevisionThatHashesAStreamDifferentlyFromTheMetadata() {
        SchemaSource first = new SchemaSource("streams:\n" + STREAM.formatted("charges"), false);
        SchemaSource second = new SchemaSource(first.text() + STREAM.formatted("logins"), false);
        Schema logged = Schema.parseHistory(List.of(first)).parseSuccessor(second, "s.yaml");
        SchemaHolder holder = new SchemaHolder(host);
        holder.adoptCommitted(Schema.parseHistory(List.of(first, second)));

        assertThatThrownBy(() -> holder.adoptApplied(logged))
                .hasMessageContaining("stream logins has hashAlgorithm=SIPHASH");
    }
}
