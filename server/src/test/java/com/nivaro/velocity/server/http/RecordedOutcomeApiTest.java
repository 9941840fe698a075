package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.RawConnection;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An append with a recorded outcome, from clients that have no hash key and through HTTP. */
class RecordedOutcomeApiTest {
    private static final String STREAM = "charges";
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final String SCHEMA = """
            streams:
              charges:
                fields: {card: {type: string, sensitive: true}, amount: int}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "event.amount <= 100", reason: exceeded}]
                    on_decline: {declined: "true"}
            """;

    private final Credential admin = Credential.generate();
    private final Credential streamAdmin = Credential.generate();

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Files.write(
                directory.resolve("credentials"),
                List.of(
                        "admin %s *=admin".formatted(Credential.computeHash(admin.getSecret())),
                        "stream-admin %s charges=admin".formatted(Credential.computeHash(streamAdmin.getSecret()))));
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void storesTheOutcomeOnlyForAnAdministratorOfTheCluster() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient allowed = connectClient(admin);
                VelocityClient refused = connectClient(streamAdmin)) {
            Event approval = createCharge("a", 500).withRecordedApproval(null);
            assertThat(getRefusal(refused, approval)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThat(allowed.append(STREAM, approval).decision())
                    .extracting("approved", "replayed")
                    .containsExactly(true, false);
            assertThat(refused.append(STREAM, createCharge("a", 500)).decision())
                    .extracting("approved", "replayed")
                    .containsExactly(true, true);
            assertThat(allowed.append(STREAM, createCharge("b", 5).withRecordedDecline("exceeded", null))
                            .decision())
                    .extracting("reason", "values")
                    .containsExactly("exceeded", Map.of("declined", true));

            String decline = "'outcome':'declined','reason':'exceeded','decision_id':'none'";
            sendCharge(streamAdmin, "c", decline).requireProblem(403, "forbidden", "admin");
            sendCharge(admin, "c", "'outcome':'declined'").requireProblem(400, "invalid_input", "reason");
            sendCharge(admin, "c", "'reason':'exceeded'").requireProblem(400, "invalid_input", "outcome");
            sendCharge(admin, "c", "'outcome':'yes'").requireProblem(400, "invalid_input", "outcome");
            sendCharge(admin, "c", decline).requireOk();
            sendCharge(admin, "c", "'outcome':'approved','decision_id':'none'")
                    .requireProblem(422, "identity_conflict", "decision");
            UUID decisionId =
                    refused.append(STREAM, createCharge("d", 5)).decision().decisionId();
            String original = "'outcome':'approved','decision_id':'%s'".formatted(decisionId);
            sendCharge(admin, "d", original).requireOk();
            sendCharge(admin, "e", original).requireProblem(400, "invalid_input", "would not get decision_id");
            sendCharge(admin, "e", "'outcome':'approved'").requireProblem(400, "invalid_input", "decision_id");
            assertThat(getRefusal(allowed, createCharge("e", 5).withRecordedApproval(decisionId)))
                    .hasMessageContaining("would not get decision_id");
            assertThat(refused.append(STREAM, createCharge("c", 5)).decision())
                    .extracting("reason", "replayed")
                    .containsExactly("exceeded", true);
        }
    }

    @Test
    void storesMutableValuesOnlyForAnAdministratorOfTheCluster() throws IOException {
        cluster.startAllNodes();
        String event = "{'id':'a','fields':{'card':'4000','amount':5,'declined':true},%s}";
        String approval = "'decision':'authorize','outcome':'approved','decision_id':'none'";

        sendEvent(streamAdmin, event.formatted("'mutable_values':true")).requireProblem(403, "forbidden", "admin");
        sendEvent(admin, event.formatted("'mutable_values':false," + approval))
                .requireProblem(400, "invalid_input", "only a decision can set it");
        sendEvent(admin, event.formatted("'mutable_values':true,'decision':'authorize'"))
                .requireProblem(400, "invalid_input", "needs a recorded outcome");
        sendEvent(admin, event.formatted("'mutable_values':true," + approval)).requireOk();

        try (VelocityClient client = connectClient(admin)) {
            assertThat(client.readEvent(STREAM, "4000", "a", ReadOptions.DEFAULTS)
                            .event()
                            .fields())
                    .containsEntry("declined", true);
        }
    }

    @Test
    void refusesTheAppendBeforeItsFeatureLevel() throws IOException {
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(2, 2)));
        cluster.startAllNodes();
        try (VelocityClient client = connectClient(admin)) {
            assertThat(getRefusal(client, createCharge("a", 500).withRecordedApproval(null)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE)
                    .hasMessageContaining("upgrade finalize");
            assertThat(client.append(STREAM, createCharge("a", 500)).decision())
                    .extracting("approved", "replayed")
                    .containsExactly(false, false);
        }
        ByteWriter frames = RawConnection.createClientHello(admin.getSecret(), 0);
        frames.endLengthPrefix(RequestHeader.beginRequest(frames, FrameType.APPEND_WITH_OUTCOME, 1, 0, 60_000));
        try (Socket socket = RawConnection.openSocket(cluster.getPort(3), frames)) {
            RawConnection.readFrame(socket);
            ByteReader response = RawConnection.readResponse(socket);
            assertThat(response.readByte()).isEqualTo(ErrorCode.NO_QUORUM.getWireCode());
            assertThat(response.readString()).contains("needs feature level=3");
        }
    }

    /** Repeats an append whose outcome is unknown, as it is if one of two attempts is refused before the other. */
    private static VelocityException getRefusal(VelocityClient client, Event event) {
        for (int attemptCount = 1; ; attemptCount++) {
            VelocityException refusal =
                    catchThrowableOfType(VelocityException.class, () -> client.append(STREAM, event));
            assertThat(refusal).isNotNull();
            if (refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN || attemptCount == MAX_ATTEMPT_COUNT) {
                return refusal;
            }
        }
    }

    private static Event createCharge(String id, long amount) {
        return Event.withId(id).with("card", "4000").with("amount", amount).withDecision("authorize");
    }

    private RawHttpConnection.Response sendCharge(Credential credential, String id, String members) throws IOException {
        return sendEvent(
                credential,
                "{'id':'%s','fields':{'card':'4000','amount':5},'decision':'authorize',%s}".formatted(id, members));
    }

    private RawHttpConnection.Response sendEvent(Credential credential, String body) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            for (int attemptCount = 1; ; attemptCount++) {
                http.send(RawHttpConnection.formatRequest(
                        "POST",
                        "/v1/streams/charges/events?timeout_ms=60000",
                        body,
                        "Authorization: Bearer " + credential.getSecret()));
                RawHttpConnection.Response response = http.readResponse();
                if (response.status() != ErrorCode.OUTCOME_UNKNOWN.getHttpStatus()
                        || attemptCount == MAX_ATTEMPT_COUNT) {
                    return response;
                }
            }
        }
    }

    private VelocityClient connectClient(Credential credential) {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .credential(credential)
                .timeout(Duration.ofSeconds(60))
                .connect();
    }
}
