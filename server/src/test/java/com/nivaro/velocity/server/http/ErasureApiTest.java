package com.nivaro.velocity.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.HistoryReader;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Erases through the Java client and HTTP, on three real nodes. */
@Tag("extended")
class ErasureApiTest {
    private static final String STREAM = "transactions";
    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: {type: string, sensitive: true}, merchant: string, amount: int}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                composite_keys: {pair: [card, merchant]}
                aggregates:
                  card: {count: {function: count, window: 1h}}
                  pair: {count: {function: count, window: lifetime}}
                  merchant: {refunded: {function: sum, field: refunded, window: 1h}}
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount < 100", reason: over_limit}]}
                  refund: {target: event, update: {refunded: "event.refunded + 1"}}
              other:
                fields: {card: string}
                primary_key: card
                aggregates: {card: {count: {function: count, window: 1h}}}
            """;
    private static final String ERASED_CARD = "4111111111111111";
    private static final String KEPT_CARD = "5500000000000004";
    private static final List<String> MERCHANTS = List.of("m1", "m2", "m3", "m4", "m5");
    private static final String ADMIN_SECRET = Credential.generate().getSecret();
    private static final String ERASER_SECRET = Credential.generate().getSecret();
    private static final String APPLICATION_SECRET = Credential.generate().getSecret();

    @TempDir
    private Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void configureCluster() throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Files.writeString(
                directory.resolve("credentials"),
                "admin %s *=admin,hash_key\neraser %s transactions=erase\napplication %s *=append,read,decide,list,export\n"
                        .formatted(
                                Credential.computeHash(ADMIN_SECRET),
                                Credential.computeHash(ERASER_SECRET),
                                Credential.computeHash(APPLICATION_SECRET)));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void hidesTheKeyFromEveryRequestAlsoAfterARestart() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(ADMIN_SECRET);
                VelocityClient eraser = connectClient(ERASER_SECRET)) {
            String cursor = client.readOutcomes(STREAM, null).cursor();
            List<UUID> decisionIds = new ArrayList<>();
            for (String card : List.of(ERASED_CARD, KEPT_CARD)) {
                MERCHANTS.forEach(merchant -> client.append(STREAM, createCharge(card, merchant)));
                DecisionResult refund = client.decide(STREAM, createRefund(card));
                assertThat(refund.approved()).isTrue();
                decisionIds.add(refund.decisionId());
            }
            String currentCursor = client.readOutcomes(STREAM, cursor).cursor();

            Token token = eraser.erase(STREAM, ERASED_CARD);

            ReadOptions stale =
                    ReadOptions.DEFAULTS.withMaxStalenessMillis(60_000).withMinPosition(token);
            assertErased(() -> client.read(STREAM, "card", ERASED_CARD, stale));
            assertKeyIsErased(client);
            assertThat(client.readOutcomes(STREAM, currentCursor).expiredCount())
                    .isZero();
            assertThatThrownBy(() -> client.readOutcomes(STREAM, cursor))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOMES_EXPIRED);
            ReadOptions skipping = ReadOptions.DEFAULTS.withExpiredSkipped();
            assertThatThrownBy(() -> client.readOutcomes(STREAM, null)).hasMessageContaining("skip_erased");
            assertThatThrownBy(() -> readFeed(client, cursor, skipping)).hasMessageContaining("skip_erased");
            assertThat(readFeed(client, cursor, skipping.withErasedSkipped())).hasSize(MERCHANTS.size() + 1);
            assertThatThrownBy(() -> client.readOutcomes(STREAM, cursor, 100, skipping))
                    .hasMessageContaining("idempotency_key=r411")
                    .hasMessageNotContaining(ERASED_CARD);
            assertThat(ResultJson.toJson(client.readOutcomes(STREAM, cursor, 100, skipping.withErasedSkipped())))
                    .contains("\"idempotency_key\":\"r411\",\"decision_id\":\"%s\"}]".formatted(decisionIds.getFirst()))
                    .doesNotContain(ERASED_CARD);
            client.checkpoint();
        }
        cluster.stopAllNodes();
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(APPLICATION_SECRET)) {
            assertKeyIsErased(client);
            assertThat(client.append("other", Event.withId("e").with("card", ERASED_CARD))
                            .aggregates()
                            .getLong("count"))
                    .isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesTheIdempotencyKeyOfARefusedDecisionFree(boolean connectsBeforeFinalization) throws IOException {
        if (connectsBeforeFinalization) {
            InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(2, 3)));
            cluster.startAllNodes();
            cluster.stopAllNodes();
            InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, FeatureRange.CURRENT_BUILD));
        }
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(ADMIN_SECRET);
                VelocityClient application = connectClient(APPLICATION_SECRET)) {
            int level = FeatureRange.CURRENT_BUILD.maxLevel();
            assertThat(application.getMetadata().featureLevels().isLevelActive(level))
                    .isNotEqualTo(connectsBeforeFinalization);
            InProcessCluster.waitUntil("the highest level is active", () -> {
                var _ = catchThrowable(
                        () -> client.submitMetadataCommand(new MetadataCommand.FinalizeUpgrade(level), false));
                return client.getMetadata().featureLevels().isLevelActive(level);
            });
            client.append(STREAM, createCharge(KEPT_CARD, "m1"));
            Token token = client.erase(STREAM, ERASED_CARD);
            for (int nodeId : InProcessCluster.NODE_IDS) {
                ReadOptions pinned = ReadOptions.DEFAULTS.withMinPosition(token).withPinnedNode(nodeId);
                assertErased(() -> client.read(STREAM, "card", ERASED_CARD, pinned));
            }

            // Only the first has the hash key.
            Map.of("hashed", client, "unrouted", application).forEach((key, caller) -> {
                DecisionRequest refused =
                        DecisionRequest.of("refund", key, ERASED_CARD).withEventId("411-m1");
                assertThatThrownBy(() -> caller.decide(STREAM, refused))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.ERASED);
                assertThat(caller.decide(
                                        STREAM,
                                        DecisionRequest.of("refund", key, KEPT_CARD)
                                                .withEventId("550-m1"))
                                .approved())
                        .isTrue();
            });
        }
    }

    @Test
    void needsItsOwnRoleAndIsAuditedWithoutTheKey() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient application = connectClient(APPLICATION_SECRET);
                VelocityClient eraser = connectClient(ERASER_SECRET)) {
            assertForbidden(() -> application.erase(STREAM, KEPT_CARD));
            assertForbidden(() -> eraser.erase("other", KEPT_CARD));
            postErasure(APPLICATION_SECRET, "{'key':'" + KEPT_CARD + "'}")
                    .requireProblem(403, "forbidden", "role erase");
            postErasure(ERASER_SECRET, "{'key':''}").requireProblem(400, "invalid_input", "card");
            postErasure(ERASER_SECRET, "{}").requireProblem(400, "invalid_input", "key");

            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(postErasure(ERASER_SECRET, "{'key':'" + ERASED_CARD + "'}")
                                .requireOk()
                                .get("status")
                                .asString())
                        .isEqualTo("erased");
            }

            assertErased(() -> application.read(STREAM, "card", ERASED_CARD));
            assertThat(application.read(STREAM, "card", KEPT_CARD).aggregates().getLong("count"))
                    .isZero();
        }
        InProcessCluster.waitUntil(
                "the erasure is audited",
                () -> readAuditLog().contains("http:ERASE\",\"detail\":\"stream=transactions"));
        assertThat(readAuditLog()).doesNotContain(ERASED_CARD);
    }

    @Test
    void namesTheKindOfKeyAndSaysWhetherItHadData() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(ADMIN_SECRET);
                VelocityClient eraser = connectClient(ERASER_SECRET)) {
            long twoHoursAgo = System.currentTimeMillis() - 7_200_000;
            for (int attempt = 0; attempt < 100; attempt++) {
                // Only the history has the old events, in memory or after a checkpoint.
                List<String> cards = List.of("recent-" + attempt, "stored-" + attempt, "old-" + attempt);
                client.append(STREAM, createCharge(cards.get(0), "m1"));
                client.append(STREAM, createOldCharge(cards.get(1), twoHoursAgo));
                client.checkpoint();
                client.append(STREAM, createOldCharge(cards.get(2), twoHoursAgo));
                List<Boolean> answers = new ArrayList<>();
                cards.forEach(card ->
                        answers.add(eraser.eraseAndDescribe(STREAM, card).hadData()));
                JsonNode absent = postErasure(ERASER_SECRET, "{'key':'absent-" + attempt + "'}")
                        .requireOk();
                assertThat(absent.get("key_name").asString()).isEqualTo("card");
                answers.add(absent.has("had_data") ? absent.get("had_data").asBoolean() : null);
                // A stall leaves an answer unknown.
                if (!answers.contains(null)) {
                    assertThat(answers).containsExactly(true, true, true, false);
                    return;
                }
            }
            throw new AssertionError("no attempt has got all answers");
        }
    }

    @Test
    void isRefusedBeforeItsFeatureLevel() throws IOException {
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(2, 2)));
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(ADMIN_SECRET)) {
            assertThat(InProcessCluster.callUntilUndelayed(() -> catchThrowable(() -> client.erase(STREAM, KEPT_CARD))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE)
                    .hasMessageContaining("upgrade finalize");
            assertThat(client.append(STREAM, createCharge(KEPT_CARD, "m1"))
                            .aggregates()
                            .getLong("count"))
                    .isEqualTo(1);
        }
    }

    private static void assertKeyIsErased(VelocityClient client) {
        assertErased(() -> client.append(STREAM, createCharge(ERASED_CARD, "m1")));
        assertErased(() -> client.append(STREAM, createCharge(ERASED_CARD, "new")));
        assertErased(() -> client.decide(STREAM, createRefund(ERASED_CARD)));
        assertErased(() -> client.decide(
                STREAM, DecisionRequest.of("refund", "new", ERASED_CARD).withEventId("411-m1")));
        assertErased(() -> client.findOutcome(STREAM, "refund", "r411"));
        assertErased(() -> client.read(STREAM, "card", ERASED_CARD));
        assertErased(() -> client.readEvent(STREAM, ERASED_CARD, "411-m1", ReadOptions.DEFAULTS));
        assertErased(() -> client.readState(STREAM, "card", ERASED_CARD, ReadOptions.DEFAULTS));
        assertErased(() -> client.listEvents(STREAM, ListRequest.forKey(ERASED_CARD)));
        for (String merchant : MERCHANTS) {
            assertErased(() -> client.read(STREAM, "pair", ERASED_CARD + "," + merchant));
            assertThat(client.read(STREAM, "pair", KEPT_CARD + "," + merchant)
                            .aggregates()
                            .getLong("count"))
                    .isEqualTo(1);
        }
        assertThatThrownBy(() -> client.decide(
                        STREAM, DecisionRequest.of("refund", "r411", KEPT_CARD).withEventId("550-m2")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
        assertThat(client.read(STREAM, "merchant", "m1").aggregates().getLong("refunded"))
                .isEqualTo(2);

        assertThat(readFeed(client, null, ReadOptions.DEFAULTS.withErasedSkipped()))
                .hasSize(MERCHANTS.size() + 1)
                .extracting(DecisionResult::eventId)
                .allMatch(id -> id.startsWith("550-"));
        assertThat(readHistory(client)).contains("550-m1", "r550").doesNotContain("411-m1", "r411");
    }

    private static List<DecisionResult> readFeed(VelocityClient client, String cursor, ReadOptions options) {
        List<DecisionResult> outcomes = new ArrayList<>();
        for (OutcomePage page = client.readOutcomes(STREAM, cursor, 100, options);
                !page.outcomes().isEmpty();
                page = client.readOutcomes(STREAM, page.cursor(), 100, options)) {
            outcomes.addAll(page.outcomes());
        }
        return outcomes;
    }

    private static String readHistory(VelocityClient client) {
        var request = new HistoryRequestBody(0, 0, 1L << 60, 0, Long.MAX_VALUE, 1 << 20, new byte[0]);
        return IntStream.range(0, client.getLayout().getPartitionCount())
                .mapToObj(partition -> new HistoryReader(client)
                        .readPage(partition, request, ReadOptions.DEFAULTS)
                        .join())
                .map(result -> new String(result.page().records(), ISO_8859_1))
                .collect(Collectors.joining());
    }

    /** A client that has resent the write reports an unknown outcome, with the message of the refusal. */
    private static void assertForbidden(ThrowingCallable call) {
        assertThatThrownBy(call).hasMessageContaining("lacks role erase");
    }

    private static void assertErased(ThrowingCallable call) {
        InProcessCluster.assertRefused(ErrorCode.ERASED, call);
    }

    private static Event createCharge(String card, String merchant) {
        return Event.withId(card.substring(0, 3) + "-" + merchant)
                .with("card", card)
                .with("merchant", merchant)
                .with("amount", 5)
                .withDecision("authorize");
    }

    private static Event createOldCharge(String card, long timeMillis) {
        return Event.withId("old")
                .with("card", card)
                .with("merchant", "m1")
                .with("amount", 5)
                .withTime(timeMillis);
    }

    private static DecisionRequest createRefund(String card) {
        return DecisionRequest.of("refund", "r" + card.substring(0, 3), card).withEventId(card.substring(0, 3) + "-m1");
    }

    private VelocityClient connectClient(String secret) {
        return cluster.createClientBuilder()
                .credential(Credential.parse(secret).allowPlaintext())
                .connect();
    }

    private RawHttpConnection.Response postErasure(String secret, String body) throws IOException {
        try (var connection = new RawHttpConnection(cluster.getHttpPort(1))) {
            return connection.post(
                    "/v1/streams/transactions/keys/erase?timeout_ms=30000", body, "Authorization: Bearer " + secret);
        }
    }

    private String readAuditLog() {
        try {
            return Files.readString(directory.resolve("data-1/audit.jsonl"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
