package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A refusal must not rest on a schema that the metadata group has replaced. */
final class SchemaConfirmationTest extends FakeClusterFixture {
    private static final AppendOptions SHORT_APPEND = AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT);
    private static final ReadOptions SHORT_READ = ReadOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT);

    @Test
    void reportsNoQuorumForAnUnknownNameWithoutAConfirmation() {
        scriptNodes(ping -> {}, FakeRequest::answerAggregates);
        DecisionRequest unknownParameter =
                DecisionRequest.of("decline", "k1", "4000").with("reason", "x").withTimeout(SHORT_TIMEOUT);
        List.of(
                        client.appendAsync("logins", FakeCluster.createEvent(), SHORT_APPEND),
                        client.appendAsync(STREAM, FakeCluster.createEvent().with("fee", 7), SHORT_APPEND),
                        client.readAsync(STREAM, "device", "d1", SHORT_READ),
                        client.findOutcomeAsync(STREAM, "chargeback", "k1", SHORT_READ),
                        client.decideAsync(STREAM, unknownParameter))
                .forEach(call -> assertFailure(call, ErrorCode.NO_QUORUM, "metadata group", "unknown "));
        assertFailure(client.refreshSchemaAsync(SHORT_TIMEOUT), ErrorCode.NO_QUORUM, "metadata group");
        assertThatThrownBy(() -> client.refreshSchema(SHORT_TIMEOUT))
                .isInstanceOf(VelocityException.class)
                .hasMessageContaining("metadata group");
        assertFailure(
                client.appendAsync(STREAM, FakeCluster.createEvent().with("note", 7)), ErrorCode.INVALID_INPUT, "type");
    }

    @Test
    void encodesAgainWithTheSchemaThatTheConfirmationBrings() throws Exception {
        scriptNodes(this::confirmNextSchema, append -> append.answerAppend(3));
        assertThat(client.appendAsync(STREAM, FakeCluster.createEvent().with("fee", 7))
                        .get()
                        .position()
                        .offset())
                .isEqualTo(3);
    }

    @Test
    void reportsNoQuorumForANodesRefusalWithoutAConfirmation() {
        scriptNodes(ping -> {}, append -> append.refuse(ErrorCode.INVALID_INPUT));
        CompletableFuture<AppendResult> append = client.appendAsync(
                STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)));
        assertFailure(append, ErrorCode.NO_QUORUM, "scripted refusal");
    }

    @Test
    void repeatsARefusedRequestIfTheSchemaHasChanged() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        scriptNodes(this::confirmNextSchema, append -> {
            if (attemptCount.incrementAndGet() == 1) {
                append.refuse(ErrorCode.INVALID_INPUT);
            } else {
                append.answerAppend(3);
            }
        });
        assertThat(startAppend().get().position().offset()).isEqualTo(3);
    }

    private void scriptNodes(Consumer<FakeRequest> pingHandler, Consumer<FakeRequest> otherHandler) {
        cluster.handler = request -> (request.type() == FrameType.PING ? pingHandler : otherHandler).accept(request);
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).scriptsConfirmations = true);
    }

    private void confirmNextSchema(FakeRequest ping) {
        SchemaDescriptor.Stream stream = FakeCluster.SCHEMA.streams().get(0);
        List<Field> fields = new ArrayList<>(stream.fields());
        fields.add(new Field("fee", FieldType.INT, false, false));
        SchemaDescriptor next = new SchemaDescriptor(
                2,
                List.of(new SchemaDescriptor.Stream(
                        STREAM, fields, stream.keys(), stream.stateFields(), stream.decisions())));
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).announceSchema(next));
        ping.answer(writer -> {});
    }
}
