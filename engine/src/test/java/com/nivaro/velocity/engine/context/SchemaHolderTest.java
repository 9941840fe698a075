package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SchemaHolderTest {
    private static final Schema NEXT_SCHEMA = TestStates.SCHEMA.parseSuccessor(
            new SchemaSource(
                    TestStates.SCHEMA_TEXT.replace(
                            "merchant: string", "merchant: string, amount: {type: int, default: 0}"),
                    false),
            "test");

    private final FakeShardHost host = new FakeShardHost();
    private final SchemaHolder schemas = new SchemaHolder(host);
    private final PartitionState state = TestStates.createState(0);

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void announcesOnlyANewerRevisionAndLogsItAfterADelay() {
        List.of(NEXT_SCHEMA, TestStates.SCHEMA, NEXT_SCHEMA).forEach(schemas::adoptCommitted);

        assertThat(host.announcedSchemas).containsExactly(NEXT_SCHEMA);
        assertThat(schemas.findDueSchema(state, TimeUnit.MILLISECONDS.toNanos(249)))
                .isNull();
        assertThat(schemas.findDueSchema(state, TimeUnit.MILLISECONDS.toNanos(250)))
                .isSameAs(NEXT_SCHEMA);
    }

    @Test
    void logsARevisionAtOnceThatAnotherReplicaHasApplied() {
        schemas.adoptApplied(NEXT_SCHEMA);

        assertThat(schemas.findDueSchema(state, 0)).isSameAs(NEXT_SCHEMA);
    }

    @Test
    void makesARefusalRetryableOnlyWhileThePartitionLacksARevision() {
        VelocityException refusal = new VelocityException(ErrorCode.UNKNOWN_STREAM, "no such stream");
        assertThat(schemas.translateRefusal(state, refusal)).isSameAs(refusal);

        schemas.adoptCommitted(NEXT_SCHEMA);
        assertThat(schemas.translateRefusal(state, refusal).getCode()).isEqualTo(ErrorCode.POSITION_NOT_REACHED);
    }
}
