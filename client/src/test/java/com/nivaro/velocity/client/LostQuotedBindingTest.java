package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 has decided each spelling of a key for its own card. Both outcomes are kept, and both bindings are lost. */
class LostQuotedBindingTest extends FakeClusterFixture {
    private static final String QUOTED_KEY = "\"r1\"";
    private static final Duration RENEWAL_TIMEOUT = Duration.ofMinutes(1);

    @BeforeEach
    void setHandler() {
        cluster.handler = this::answerRequest;
    }

    @ParameterizedTest
    @ValueSource(strings = {QUOTED_KEY, "r1"})
    void replaysTheOutcomeOfTheGivenSpelling(String key) {
        assertThat(client.decide(STREAM, createRefund(key, getCard(key))).idempotencyKey())
                .isEqualTo(key);
    }

    @ParameterizedTest
    @ValueSource(strings = {QUOTED_KEY, "r1"})
    void findsTheOutcomeOfTheGivenSpelling(String key) {
        assertThat(client.findOutcome(STREAM, "refund", key).map(DecisionResult::key))
                .contains(getCard(key));
    }

    /** A client that sends only the unquoted spelling has repeated the other card's request first. */
    @Test
    void findsTheOutcomeOfTheGivenSpellingWhoseBindingNamesTheOtherCard() {
        bindSpelling("r1", QUOTED_KEY, Timelines.EPOCHS_PER_TIMELINE);

        assertThat(client.findOutcome(STREAM, "refund", "r1").map(DecisionResult::key))
                .contains(getCard("r1"));
    }

    /** No quoted binding is left, so the retries of both cards can have the unquoted spelling. */
    @ParameterizedTest
    @ValueSource(longs = {1, Timelines.EPOCHS_PER_TIMELINE})
    void keepsTheOutcomesOfBothCardsWhicheverOneTheUnquotedSpellingIsBoundTo(long epoch) {
        for (String targetKey : List.of(QUOTED_KEY, "r1")) {
            bindSpelling("r1", targetKey, epoch);

            assertThat(checkKey("r1", getCard(QUOTED_KEY)).join()).isPresent();
            assertThat(checkKey("r1", findCard(2)).join()).isEmpty();
        }
        bindSpelling("r1", QUOTED_KEY, epoch);
        assertThat(checkKey("r1", getCard("r1")).join()).isPresent();
    }

    /** Only the quoted binding is left, so the retries of both cards can have that spelling. */
    @Test
    void keepsTheUnquotedOutcomeIfOnlyTheQuotedSpellingIsBound() {
        bindSpelling(QUOTED_KEY, QUOTED_KEY, 1);

        assertThat(checkKey(QUOTED_KEY, getCard("r1")).join()).isPresent();
        assertThat(checkKey(QUOTED_KEY, findCard(2)).join()).isEmpty();
    }

    /** The first card's request is retried without its quotes, which would bind the second card's spelling to it. */
    @Test
    void bindsTheUnquotedSpellingOnlyToItsOwnCardIfTheQuotedSpellingIsBound() {
        bindSpelling(QUOTED_KEY, QUOTED_KEY, 1);

        assertFailure(checkKey("r1", getCard(QUOTED_KEY)), ErrorCode.IDENTITY_CONFLICT);
        assertThat(checkKey("r1", getCard("r1")).join()).isPresent();
        assertThat(checkKey(QUOTED_KEY, getCard(QUOTED_KEY)).join()).isPresent();
    }

    @Test
    void keepsTheQuotedOutcomeForTheUnquotedSpellingIfNeitherIsBound() {

        assertThat(checkKey("r1", getCard(QUOTED_KEY)).join()).isPresent();
    }

    @Test
    void findsTheQuotedOutcomeInAPartitionThatHasBoth() {
        storeBothOutcomesInPartition(1);

        assertThat(checkKey("r1", getCard(QUOTED_KEY)).join()).isPresent();
    }

    /** A quoted UUID is not packed, so that spelling is 23 bytes longer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesTheSizeLimitToTheUnquotedSpelling(boolean isQuoted) {
        SchemaDescriptor.Stream stream = FakeCluster.SCHEMA.streams().get(0);
        var decision =
                new SchemaDescriptor.Decision("annotate", List.of(new Field("note", FieldType.STRING, true, false)));
        var schema = new SchemaDescriptor(
                1,
                List.of(new SchemaDescriptor.Stream(
                        STREAM, stream.fields(), stream.keys(), stream.stateFields(), List.of(decision))));
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).schema = schema);
        replaceClient(cluster.createBuilder());
        String key = new UUID(1, 2).toString();
        cluster.handler = request -> {
            if (request.type() == FrameType.READ_BINDING) {
                answerRequest(request);
            } else if (PackedText.read(openAtKey(request)).equals(key)) {
                request.refuse(ErrorCode.RESTORE_NOT_ACCEPTED);
            } else {
                request.refuse(ErrorCode.INVALID_INPUT);
            }
        };
        ByteWriter body = writeIdentity(new ByteWriter(), key, "c");
        PackedText.write(body.writeVarLong(0), "x".repeat(16_000));
        String largestNote = "x".repeat(16_000 + Limits.MAX_EVENT_BYTES - body.getSize());
        DecisionRequest request = DecisionRequest.of("annotate", isQuoted ? '"' + key + '"' : key, "c");

        assertFailure(client.decideAsync(STREAM, request.with("note", largestNote)), ErrorCode.RESTORE_NOT_ACCEPTED);
        assertFailure(client.decideAsync(STREAM, request.with("note", largestNote + "x")), ErrorCode.TOO_LARGE);
    }

    @Test
    void renewsNoUnquotedBindingForAKeptOutcome() {
        assertThat(renewQuotedBinding(getCard(QUOTED_KEY))).succeedsWithin(RENEWAL_TIMEOUT);
    }

    @Test
    void refusesAThirdCard() {
        assertFailure(client.decideAsync(STREAM, createRefund(QUOTED_KEY, findCard(2))), ErrorCode.IDENTITY_CONFLICT);
        assertFailure(renewQuotedBinding(findCard(2)), ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void findsTheUnquotedOutcomeInAPartitionThatHasBoth() {
        storeBothOutcomesInPartition(0);
        byte[] body = writeIdentity(new ByteWriter(), QUOTED_KEY, getCard("r1")).toByteArray();

        assertThat(new RequestRouter(client)
                        .checkKeptOutcomes(
                                body, new FencingBarrier(), 0, MonotonicClock.nanoTime() + RENEWAL_TIMEOUT.toNanos()))
                .succeedsWithin(RENEWAL_TIMEOUT)
                .matches(Optional::isPresent);
    }

    private void storeBothOutcomesInPartition(int partition) {
        cluster.handler = request -> {
            if (request.type() == FrameType.READ_OUTCOME && request.partition() == partition) {
                request.answerRead(writer -> writeOutcome(writer, PackedText.read(openAtKey(request))));
            } else {
                answerRequest(request);
            }
        };
    }

    private CompletableFuture<Optional<Position>> checkKey(String key, String card) {
        return new RequestRouter(client)
                .checkKeptOutcomes(
                        writeIdentity(new ByteWriter(), key, card).toByteArray(),
                        new FencingBarrier(),
                        0,
                        MonotonicClock.nanoTime() + RENEWAL_TIMEOUT.toNanos());
    }

    /** Binds {@code boundKey}, in a partition at {@code epoch}, to the card of {@code targetKey}. */
    private void bindSpelling(String boundKey, String targetKey, long epoch) {
        cluster.handler = request -> {
            if (request.type() == FrameType.READ_BINDING
                    && PackedText.read(openAtKey(request)).equals(boundKey)) {
                request.answerRead(
                        epoch,
                        writer -> writer.writeBoolean(true)
                                .writeVarLong(cluster.layout.findPartition(getCard(targetKey))));
            } else {
                answerRequest(request);
            }
        };
    }

    private static DecisionRequest createRefund(String key, String card) {
        return DecisionRequest.of("refund", key, card).withEventId("e1").with("amount", 5);
    }

    private CompletableFuture<?> renewQuotedBinding(String card) {
        ByteWriter body = writeIdentity(new ByteWriter(), QUOTED_KEY, card);
        return new RequestRouter(client)
                .renewBinding(
                        body.toByteArray(),
                        cluster.layout.findPartition(card),
                        0,
                        MonotonicClock.nanoTime() + RENEWAL_TIMEOUT.toNanos());
    }

    private String getCard(String key) {
        return findCard(key.equals(QUOTED_KEY) ? 1 : 0);
    }

    private static ByteReader openAtKey(FakeRequest request) {
        // Two zeros precede the key: the bounds of a read, or the stream and the decision.
        ByteReader body = new ByteReader(request.body());
        body.skipBytes(2);
        return body;
    }

    private void answerRequest(FakeRequest request) {
        if (request.type() == FrameType.FENCE_DECISIONS) {
            request.answer(writer -> {});
            return;
        }
        ByteReader body = openAtKey(request);
        String key = PackedText.read(body);
        String storedKey = request.partition() == 1 ? QUOTED_KEY : "r1";
        if (request.type() == FrameType.READ_BINDING) {
            request.answerRead(Timelines.EPOCHS_PER_TIMELINE, writer -> writer.writeBoolean(false));
        } else if (request.type() == FrameType.READ_OUTCOME) {
            request.answerRead(
                    request.partition() > 1
                            ? writer -> writer.writeBoolean(false)
                            : writer -> writeOutcome(writer, storedKey));
        } else if (!List.of(getCard(key), getCard("r1")).contains(PackedText.read(body))) {
            request.refuse(ErrorCode.IDENTITY_CONFLICT);
        } else if (request.type() == FrameType.BIND) {
            request.answer(writer -> BindingAnswer.write(writer, 1, 1, false));
        } else {
            request.answer(writer -> writeOutcome(writer, storedKey));
        }
    }

    private static ByteWriter writeIdentity(ByteWriter writer, String key, String card) {
        PackedText.write(writer.writeVarLong(0).writeVarLong(0), key);
        PackedText.write(writer, card);
        return writer.writeBoolean(false);
    }

    private void writeOutcome(ByteWriter writer, String key) {
        int bodyPrefix = writer.writeBoolean(true)
                .writeVarLong(1)
                .writeVarLong(6)
                .writeVarLong(6)
                .beginLengthPrefix();
        writeIdentity(writer, key, getCard(key))
                .writeVarLong(0)
                .writeSignedVarLong(5)
                .endLengthPrefix(bodyPrefix);
        int valuesPrefix = writer.writeBoolean(true)
                .writeString("")
                .writeBytes(new byte[16])
                .beginLengthPrefix();
        writer.writeVarLong(8).writeSignedVarLong(5).endLengthPrefix(valuesPrefix);
        writer.writeInt(0);
    }
}
