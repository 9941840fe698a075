package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.RawConnection;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that lacks the grant {@code hash_key} gets the same answers as one that has it, and never the key. */
class HashKeyGrantTest {
    private static final String STREAM = "orders";
    private static final String HOLDER = "Augusta Ada King";
    private static final String SCHEMA = """
            streams:
              orders:
                fields:
                  card: {type: string, sensitive: true}
                  holder: {type: string, sensitive: true}
                  merchant: string
                primary_key: card
                composite_keys:
                  merchant_card: [merchant, card]
                state: {blocked: {type: bool, default: false}}
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    last_party: {function: last, field: merchant, window: 5m}
                  merchant: {last_card: {function: last, field: card, window: 5m}}
                  merchant_card: {count_5m: {function: count, window: 5m}}
                feature_sets: {scorer: {keys: [card]}}
                decisions:
                  verify:
                    target: event
                    parameters: {holder: {type: string, sensitive: true}}
                    require: [{condition: "params.holder == event.holder", reason: other_holder}]
                  authorize:
                    target: append
                    parameters: {holder: {type: string, sensitive: true}}
                    require: [{condition: "params.holder == event.holder", reason: other_holder}]
              accounts:
                fields: {account: {type: string, sensitive: true}, card: {type: string, sensitive: true}}
                primary_key: account
                local_keys: {card: [account, card]}
                state: {blocked: {type: bool, default: false, key: card}}
                aggregates: {card: {count_5m: {function: count, window: 5m}}}
                decisions:
                  authorize: {target: append, require: [{condition: "!state.blocked", reason: blocked}]}
                  block: {target: key, key: card, update: {blocked: "true"}}
              logins:
                fields: {card: {type: string, sensitive: true}}
                primary_key: card
                aggregates: {card: {count_5m: {function: count, window: 5m}}}
            """;
    private static final Map<String, String> GRANTS_BY_NAME = Map.of(
            "admin", "*=admin,append,read,decide",
            "scorer", "*=append,read,decide orders=hash_key",
            "monitoring", "monitoring=read");
    private static final Map<String, Credential> CREDENTIALS_BY_NAME =
            GRANTS_BY_NAME.keySet().stream().collect(Collectors.toMap(name -> name, _ -> Credential.generate()));

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;
    private static VelocityClient keyless;
    private static VelocityClient scorer;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Files.write(
                directory.resolve("credentials"),
                GRANTS_BY_NAME.entrySet().stream()
                        .map(entry -> String.join(
                                " ",
                                entry.getKey(),
                                Credential.computeHash(getSecret(entry.getKey())),
                                entry.getValue()))
                        .toList());
        cluster.startAllNodes();
        keyless = connectClient("admin");
        scorer = connectClient("scorer");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        keyless.close();
        scorer.close();
        cluster.close();
    }

    @Test
    void sendsKeyOnlyForTheGrantedStream() throws IOException {
        assertThat(listStreamsWithKey("admin")).isEmpty();
        assertThat(listStreamsWithKey("monitoring")).isEmpty();
        assertThat(listStreamsWithKey("scorer")).containsExactly(STREAM);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4929173650817264", "a card, with a comma"})
    void nodeHashesAndRoutesALocalKey(String card) throws IOException {
        String key = CompositeKeys.joinValues("owner of " + card, card);
        Event event = Event.withId("e1").with("account", "owner of " + card).with("card", card);
        int partition = keyless.append("accounts", event).position().partition();
        DecisionResult outcome =
                keyless.decide("accounts", DecisionRequest.of("block", "block" + card.hashCode(), key));

        assertThat(outcome.position().partition()).isEqualTo(partition);
        assertThat(outcome.key()).matches("hash:[^,]*,hash:[^,]*");
        for (String value : List.of(key, outcome.key())) {
            assertThat(keyless.read("accounts", "card", value).aggregates().getLong("count_5m"))
                    .isOne();
            assertThat(keyless.readState("accounts", "card", value, ReadOptions.DEFAULTS)
                            .state())
                    .containsEntry("blocked", true);
        }
        Event next = Event.withId("e2")
                .with("account", "owner of " + card)
                .with("card", card)
                .withDecision("authorize");
        assertThat(keyless.append("accounts", next).isDeclined()).isTrue();
        assertNotStored(card);
    }

    /** The second value has the form of a hash on the wire. */
    @ParameterizedTest
    @ValueSource(strings = {"4929173650817264", "5f0c1d7e-83a2-4c19-b6d0-72e94a1f3b58", "a card with text"})
    void nodeHashesAndRoutesEveryKindOfRequest(String card) throws IOException {
        String merchant = "m" + card.hashCode();
        AppendResult first = keyless.append(
                STREAM,
                createEvent("e1", card, merchant).withDecision("authorize").withParameter("holder", HOLDER),
                AppendOptions.DEFAULTS.withInclude(List.of("merchant_card")));
        assertThat(first.decision().approved()).isTrue();
        assertThat(first.included().get("merchant_card").aggregates().getLong("count_5m"))
                .isOne();
        AppendResult second = scorer.append(STREAM, createEvent("e2", card, merchant));
        assertThat(second.aggregates().getLong("count_5m")).isEqualTo(2);
        assertThat(second.position().partition()).isEqualTo(first.position().partition());

        ReadResult pinnedRead = keyless.read(
                STREAM,
                "card",
                card,
                ReadOptions.DEFAULTS
                        .withMaxStalenessMillis(60_000)
                        .withMinPosition(second.getToken())
                        .withPinnedNode(3));
        assertThat(pinnedRead.position().partition())
                .isEqualTo(second.position().partition());
        assertThat(pinnedRead.aggregates().getLong("count_5m")).isEqualTo(2);
        assertThat(pinnedRead.nodeId()).isEqualTo(3);
        assertThat(keyless.readState(STREAM, "card", card, ReadOptions.DEFAULTS).state())
                .containsEntry("blocked", false);
        assertThat(keyless.readEvent(STREAM, card, "none", ReadOptions.DEFAULTS).event())
                .isNull();
        assertThat(keyless.readEvent(STREAM, card, "e2", ReadOptions.DEFAULTS).event())
                .isEqualTo(scorer.readEvent(STREAM, card, "e2", ReadOptions.DEFAULTS)
                        .event());

        DecisionRequest request = DecisionRequest.of("verify", "k" + merchant, card)
                .withEventId("e2")
                .with("holder", HOLDER);
        DecisionResult outcome = keyless.decide(STREAM, request);
        assertThat(outcome.approved()).isTrue();
        assertThat(scorer.decide(STREAM, request).decisionId()).isEqualTo(outcome.decisionId());

        String hash = keyless.read(STREAM, "merchant", merchant).aggregates().getString("last_card");
        assertThat(hash).isEqualTo(outcome.key());
        assertThat(keyless.read(STREAM, "card", hash).aggregates().getLong("count_5m"))
                .isEqualTo(2);

        assertThatThrownBy(() -> scorer.read("logins", "card", hash)).hasMessageContaining("a hash of another stream");
        assertNotStored(card, HOLDER);
    }

    @Test
    void showsHashOnceAggregateIsRedefinedOverSensitiveField() {
        keyless.append(STREAM, createEvent("e1", "4001", "redefined"));
        assertThat(keyless.read(STREAM, "card", "4001").aggregates().getString("last_party"))
                .isEqualTo("redefined");
        Object holderHash = keyless.readEvent(STREAM, "4001", "e1", ReadOptions.DEFAULTS)
                .event()
                .fields()
                .get("holder");

        String uuid = "123e4567-e89b-12d3-a456-426614174000";
        AppendOptions excluding = AppendOptions.DEFAULTS.withExcludeCurrent(true);
        keyless.append(STREAM, createEvent("e1", "4017", uuid));
        keyless.append(STREAM, createEvent("e2", "4017", "second"), excluding);

        keyless.append(STREAM, createEvent("e1", "4018", uuid));
        assertThat(readLastPartyFeature("4018")).isEqualTo(uuid);

        SchemaSource next = new SchemaSource(SCHEMA.replace("field: merchant", "field: holder"), true);
        keyless.submitMetadataCommand(
                new MetadataCommand.ApplySchema(1, "next.yaml", next, Set.of(SchemaRisk.values())), false);

        InProcessCluster.waitUntil(
                "the aggregate shows the hash",
                () -> holderHash.equals(
                        keyless.read(STREAM, "card", "4001").aggregates().getString("last_party")));
        assertThat(keyless.append(STREAM, createEvent("e2", "4017", "second"), excluding)
                        .aggregates()
                        .getString("last_party"))
                .as("a replayed clear value")
                .isEqualTo(uuid);
        assertThat(readLastPartyFeature("4018")).as("a retried clear feature").isEqualTo(uuid);
        keyless.append(STREAM, createEvent("e1", "4019", "first"));
        assertThat(readLastPartyFeature("4019")).isEqualTo(holderHash);

        keyless.append(STREAM, createEvent("e2", "4001", "second"), excluding);
        keyless.submitMetadataCommand(
                new MetadataCommand.ApplySchema(
                        2, "back.yaml", new SchemaSource(SCHEMA, true), Set.of(SchemaRisk.values())),
                false);
        InProcessCluster.waitUntil(
                "the aggregate shows the clear value",
                () -> "second"
                        .equals(keyless.read(STREAM, "card", "4001")
                                .aggregates()
                                .getString("last_party")));
        assertThat(keyless.append(STREAM, createEvent("e2", "4001", "second"), excluding)
                        .aggregates()
                        .getString("last_party"))
                .as("a replayed hash")
                .isEqualTo(holderHash);
        assertThat(readLastPartyFeature("4019")).as("a retried hash feature").isEqualTo(holderHash);
    }

    /** Every call after the first for a card is a retry. */
    private static @Nullable String readLastPartyFeature(String card) {
        AppendResult result = keyless.append(
                STREAM, createEvent("scored", card, "second"), AppendOptions.DEFAULTS.withFeatureSet("scorer"));
        return Objects.requireNonNull(result.features().get("card"))
                .aggregates()
                .getString("last_party");
    }

    @Test
    void checksRolesOfUnroutedRequests() {
        try (VelocityClient monitoring = connectClient("monitoring")) {
            assertThatThrownBy(() -> monitoring.read(STREAM, "card", "4000")).hasMessageContaining("lacks role read");
        }
    }

    @Test
    void routesThroughAnotherZoneWhileItsOwnIsDown() throws IOException {
        cluster.stopNode(1);
        try {
            assertThat(keyless.append(STREAM, createEvent("e1", "4000", "other"))
                            .aggregates()
                            .getLong("count_5m"))
                    .isOne();
        } finally {
            cluster.startAllNodes();
        }
    }

    private static Event createEvent(String id, String card, String merchant) {
        return Event.withId(id).with("card", card).with("holder", HOLDER).with("merchant", merchant);
    }

    private static void assertNotStored(String... values) throws IOException {
        assertNotStored(directory.resolve("data-2"), values);
    }

    private static void assertNotStored(Path path, String... values) throws IOException {
        try {
            if (Files.isDirectory(path)) {
                for (Path child : Directories.listChildren(path)) {
                    assertNotStored(child, values);
                }
                return;
            }
            String content = Files.readString(path, StandardCharsets.ISO_8859_1);
            for (String value : values) {
                ByteWriter packed = new ByteWriter();
                PackedText.write(packed, value);
                String packedText = new String(packed.toByteArray(), StandardCharsets.ISO_8859_1);
                assertThat(content.contains(value) || content.contains(packedText))
                        .as("%s has a clear value", path)
                        .isFalse();
            }
        } catch (NoSuchFileException _) {
            // The running node has deleted or renamed it.
        }
    }

    private static List<String> listStreamsWithKey(String name) throws IOException {
        ByteWriter hello = RawConnection.createClientHello(getSecret(name), 0);
        try (Socket socket = RawConnection.openSocket(cluster.getPort(2), hello)) {
            ByteReader frame = RawConnection.readFrame(socket);
            assertThat(FrameType.read(frame)).isEqualTo(FrameType.WELCOME);
            return Welcome.read(frame).hashings().stream()
                    .filter(hashing -> hashing.key() != null)
                    .map(StreamHashing::stream)
                    .toList();
        }
    }

    private static String getSecret(String name) {
        return CREDENTIALS_BY_NAME.get(name).getSecret();
    }

    private static VelocityClient connectClient(String name) {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .credential(CREDENTIALS_BY_NAME.get(name))
                .timeout(Duration.ofSeconds(60))
                .connect();
    }
}
