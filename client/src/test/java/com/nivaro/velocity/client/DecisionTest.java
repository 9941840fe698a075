package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecisionTest extends FakeClusterFixture {
    private static final DecisionRequest REFUND =
            DecisionRequest.of("refund", "r1", "4000").withEventId("e1").with("amount", 5);

    @BeforeEach
    void answerLookupsOfQuotedKeys() {
        Consumer<FakeRequest> otherRequests = cluster.handler;
        cluster.handler = request -> {
            if (request.type() == FrameType.READ_BINDING) {
                request.answerRead(writer -> writer.writeBoolean(false));
            } else {
                otherRequests.accept(request);
            }
        };
    }

    @Test
    void bindsThenDecidesWithTheSameBody() throws Exception {
        CompletableFuture<DecisionResult> future = client.decideAsync(STREAM, REFUND);
        FakeRequest bind = cluster.takeRequest(FrameType.BIND, 1);
        assertThat(bind.partition()).isEqualTo(cluster.layout.findPartition("r1"));
        bind.answer(writer -> BindingAnswer.write(writer, 1, 1, false));
        FakeRequest decide = cluster.takeRequest(FrameType.DECIDE, 1);
        assertThat(decide.partition()).isEqualTo(cluster.layout.findPartition("4000"));
        assertThat(decide.body()).isEqualTo(bind.body());
        decide.answer(writer -> writeOutcome(writer.writeBoolean(false), 0, 6));
        assertThat(future.get())
                .isEqualTo(new DecisionResult(
                        true,
                        "",
                        new UUID(0, 0),
                        false,
                        Map.of("refunded", 5L),
                        Map.of(),
                        new Position(decide.partition(), 1, 6),
                        6,
                        "refund",
                        "r1",
                        "4000",
                        null,
                        Map.of("amount", 5L),
                        FakeCluster.CLUSTER_ID));
    }

    @ParameterizedTest
    @CsvSource({
        "other, r1, r1",
        "other, \"r1\", r1",
        "\"r1\", r1, \"r1\"",
        "\"r1\", \"r1\", \"r1\"",
        "r1, \"r1\", r1",
        "r1 \"r1\", r1, r1",
        "r1 \"r1\", \"r1\", \"r1\""
    })
    void sendsTheSpellingThatHasAnOutcome(String storedKeys, String givenKey, String expectedKey) throws Exception {
        CompletableFuture<String> boundKey = new CompletableFuture<>();
        cluster.handler = request -> {
            // Two zeros precede the key: the bounds of a read, or the stream and the decision.
            ByteReader body = new ByteReader(request.body());
            body.skipBytes(2);
            String key = PackedText.read(body);
            boolean isStored = List.of(storedKeys.split(" ")).contains(key);
            switch (request.type()) {
                case READ_BINDING ->
                    request.answerRead(writer -> writer.writeBoolean(isStored).writeVarLong(4));
                case READ_OUTCOME -> request.answerRead(writer -> writeOutcome(writer.writeBoolean(isStored), 0, 6));
                default -> boundKey.complete(key);
            }
        };
        client.decideAsync(
                STREAM, DecisionRequest.of("refund", givenKey, "4000").with("amount", 5));
        assertThat(boundKey.get()).isEqualTo(expectedKey);
    }

    @ParameterizedTest
    @CsvSource({"r1", "\"r1\""})
    void sendsAQuotedKeyThatIsBoundWithoutAnOutcomeInThisStream(String givenKey) throws Exception {
        CompletableFuture<String> boundKey = new CompletableFuture<>();
        cluster.handler = request -> {
            ByteReader body = new ByteReader(request.body());
            body.skipBytes(2);
            String key = PackedText.read(body);
            switch (request.type()) {
                case READ_BINDING ->
                    request.answerRead(
                            writer -> writer.writeBoolean(key.equals("\"r1\"")).writeVarLong(4));
                case READ_OUTCOME -> request.answerRead(writer -> writer.writeBoolean(false));
                default -> boundKey.complete(key);
            }
        };
        client.decideAsync(
                STREAM, DecisionRequest.of("refund", givenKey, "4000").with("amount", 5));
        assertThat(boundKey.get()).isEqualTo("\"r1\"");
    }

    @ParameterizedTest
    @CsvSource({"r1, BIND", "\"r1\", READ_BINDING"})
    void looksUpOnlyAQuotedKeyOnANewStream(String key, FrameType expectedFirstType) throws Exception {
        SchemaDescriptor.Stream old = FakeCluster.SCHEMA.streams().get(0);
        SchemaDescriptor schema = new SchemaDescriptor(
                1,
                List.of(new SchemaDescriptor.Stream(
                        STREAM, old.fields(), old.keys(), old.stateFields(), old.decisions(), false)));
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).schema = schema);
        replaceClient(cluster.createBuilder());
        CompletableFuture<FrameType> firstType = new CompletableFuture<>();
        cluster.handler = request -> firstType.complete(request.type());
        client.decideAsync(STREAM, DecisionRequest.of("refund", key, "4000").with("amount", 5));
        assertThat(firstType.get()).isEqualTo(expectedFirstType);
    }

    @Test
    void reportsARefusedLookupOfTheQuotedKeyAsNoQuorum() {
        cluster.handler = request -> request.refuse(ErrorCode.POSITION_NOT_REACHED);
        assertFailure(client.decideAsync(STREAM, REFUND.withTimeout(SHORT_TIMEOUT)), ErrorCode.NO_QUORUM);
    }

    @Test
    void reportsUnknownBindingAsNoQuorumWithoutDeciding() throws Exception {
        CompletableFuture<DecisionResult> future = client.decideAsync(STREAM, REFUND.withTimeout(SHORT_TIMEOUT));
        cluster.takeRequest(FrameType.BIND, 1);
        assertFailure(future, ErrorCode.NO_QUORUM);
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @Test
    void reportsUnansweredDecisionAsOutcomeUnknown() throws Exception {
        CompletableFuture<DecisionResult> future = client.decideAsync(STREAM, REFUND);
        cluster.takeRequest(FrameType.BIND, 1).answer(writer -> BindingAnswer.write(writer, 1, 1, false));
        cluster.takeRequest(FrameType.DECIDE, 1);
        client.close(Duration.ZERO);
        assertFailure(future, ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"0, refund, true", "0, decline, false", "1, refund, false"})
    void findsOutcomeOnlyForItsStreamAndDecision(int storedStreamId, String decision, boolean expectedFound) {
        cluster.handler = request -> request.answerRead(writer -> {
            if (request.type() == FrameType.READ_BINDING) {
                writer.writeBoolean(true).writeVarLong(4);
            } else {
                writeOutcome(writer.writeBoolean(request.partition() == 4), storedStreamId, 6);
            }
        });
        assertThat(client.findOutcome(STREAM, decision, "r1").isPresent()).isEqualTo(expectedFound);
    }

    @Test
    void findsAnOutcomeWhoseQuotedBindingWasLost() {
        int lostPartition = cluster.layout.findPartition("\"r1\"");
        assertThat(lostPartition).isNotEqualTo(cluster.layout.findPartition("r1"));
        cluster.handler = request -> {
            long epoch = request.partition() == lostPartition ? Timelines.EPOCHS_PER_TIMELINE : 1;
            request.answerRead(epoch, writer -> {
                if (request.type() == FrameType.READ_OUTCOME && request.partition() == 4) {
                    writeOutcome(writer.writeBoolean(true), 0, 6);
                } else {
                    writer.writeBoolean(false);
                }
            });
        };

        assertThat(client.findOutcome(STREAM, "refund", "r1")).isPresent();
    }

    /** The node of the unquoted spelling may not know of the loss, so only that of the quoted one finds a kept outcome. */
    @ParameterizedTest
    @CsvSource({"IDENTITY_CONFLICT, true", "INVALID_INPUT, false"})
    void repeatsALostQuotedBindingFirst(ErrorCode quotedRefusal, boolean isConflict) {
        int lostPartition = cluster.layout.findPartition("\"r1\"");
        cluster.handler = request -> {
            boolean isLost = request.partition() == lostPartition;
            if (request.type() == FrameType.READ_BINDING) {
                request.answerRead(isLost ? Timelines.EPOCHS_PER_TIMELINE : 1, writer -> writer.writeBoolean(false));
            } else {
                request.refuse(isLost ? quotedRefusal : ErrorCode.RESTORE_NOT_ACCEPTED);
            }
        };

        assertThatThrownBy(() -> client.decide(STREAM, REFUND))
                .hasFieldOrPropertyWithValue("code", isConflict ? quotedRefusal : ErrorCode.RESTORE_NOT_ACCEPTED);
    }

    @Test
    void pagesThroughEveryOutcomeOnceInOrderPerPartition() {
        cluster.handler = request -> answerFeed(request, 7);
        List<DecisionResult> outcomes = new ArrayList<>();
        OutcomePage page = client.readOutcomes(STREAM, null, 5, ReadOptions.DEFAULTS);
        while (!page.outcomes().isEmpty()) {
            assertThat(page.outcomes()).hasSizeLessThanOrEqualTo(5);
            outcomes.addAll(page.outcomes());
            page = client.readOutcomes(STREAM, page.cursor(), 5, ReadOptions.DEFAULTS);
        }
        assertThat(outcomes.stream()
                        .collect(Collectors.groupingBy(
                                outcome -> outcome.position().partition(),
                                Collectors.mapping(DecisionResult::time, Collectors.toList()))))
                .hasSize(FakeCluster.PARTITION_COUNT)
                .allSatisfy((partition, times) -> assertThat(times).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L));
        String cursor = page.cursor();
        assertThatThrownBy(() -> Token.parse(cursor)).isInstanceOf(VelocityException.class);
        assertFailure(
                client.readOutcomesAsync(STREAM, outcomes.get(0).getToken().toString()),
                ErrorCode.INVALID_TOKEN,
                "cursor");
    }

    @Test
    void neverReturnsEmptyPageWhileAPartitionIsUnavailable() {
        cluster.handler = request -> {
            if (request.partition() == 0) {
                request.refuse(ErrorCode.INCOMPATIBLE);
            } else {
                answerFeed(request, 1);
            }
        };
        OutcomePage page = client.readOutcomes(STREAM, null);
        assertThat(page.outcomes()).hasSize(FakeCluster.PARTITION_COUNT - 1);
        assertFailure(client.readOutcomesAsync(STREAM, page.cursor()), ErrorCode.INCOMPATIBLE);
    }

    private static void answerFeed(FakeRequest request, int totalCount) {
        ByteReader query = new ByteReader(request.body());
        // The staleness bound, the count of minimum positions and the stream are all 0.
        assertThat(query.readBytes(3)).containsOnly(0);
        List<Integer> times = IntStream.range(query.readVarInt(), totalCount)
                .limit(query.readVarInt())
                .boxed()
                .toList();
        request.answerFeed(writer -> writer.writeList(times, (time, out) -> writeOutcome(out, 0, time)));
    }

    private static void writeOutcome(ByteWriter writer, int streamId, long offsetAndTime) {
        int bodyPrefix = writer.writeVarLong(1)
                .writeVarLong(offsetAndTime)
                .writeVarLong(offsetAndTime)
                .beginLengthPrefix();
        PackedText.write(writer.writeVarLong(streamId).writeVarLong(0), "r1");
        PackedText.write(writer, "4000");
        writer.writeBoolean(false).writeVarLong(0).writeSignedVarLong(5).endLengthPrefix(bodyPrefix);
        int valuesPrefix = writer.writeBoolean(true)
                .writeString("")
                .writeBytes(new byte[16])
                .beginLengthPrefix();
        writer.writeVarLong(8).writeSignedVarLong(5).endLengthPrefix(valuesPrefix);
        writer.writeInt(0);
    }
}
