package com.nivaro.velocity.server.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.StoredLevels;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.wal.MarkerFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Opens the data that a release wrote, and expects the answers that it gave. See {@code compatibility/}. */
@Tag("extended")
@ParameterizedClass
@ValueSource(strings = {ReleasedDataTest.FIRST_RELEASE, "0.2.0", "0.3.0", "0.4.0"})
final class ReleasedDataTest {
    static final String FIRST_RELEASE = "0.1.0";

    private static final Set<String> FIRST_LEVEL_RELEASES = Set.of(FIRST_RELEASE, "0.2.0");

    /** Members that depend on the time of the request. */
    private static final Set<String> VARYING_MEMBERS = Set.of("as_of", "position", "token", "detail");

    @AutoClose
    private static FileChannel lockChannel;

    @Parameter
    String release;

    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AutoClose
    private InProcessCluster cluster;

    private JsonNode recording;

    /** The recorded cluster id names the nodes' markers, which builds in other checkouts would share. */
    @BeforeAll
    static void excludeOtherBuilds() throws IOException {
        Path lockFile = Path.of(
                System.getProperty("java.io.tmpdir"), "velocity-released-data-" + System.getProperty("user.name"));
        lockChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lockChannel.lock();
    }

    @BeforeEach
    void readRecording() throws IOException {
        extractArchive("recording.zip", directory);
        recording = JsonMapper.shared().readTree(directory.resolve("recording.json"));
    }

    @Test
    void servesDataDirectoriesBeforeAndAfterItRewritesThem() throws Exception {
        createCluster(UUID.fromString(recording.get("cluster_id").asString()));
        installDataDirectories("cluster.zip");
        cluster.startAllNodes();

        assertRecordedAnswers();
        assertOutcomes("transactions/outcomes?after=" + recording.get("cursor").asString(), "outcomes_after_cursor");
        String token = recording.get("token").asString();
        assertThat(get("transactions/keys/merchant/m0?min_position=" + token).has("aggregates"))
                .isTrue();

        try (VelocityClient client = cluster.connectClient()) {
            client.checkpoint();
        }
        cluster.stopAllNodes();
        cluster.deleteData(3, "");
        cluster.startAllNodes();
        assertRecordedAnswers();
        assertNewWritesCountOnce();
        if (release.equals(FIRST_RELEASE)) {
            assertSchemaDefectsAreReported();
        }
        assertFinalizationEndsTheOldDecisionIds();
    }

    @Test
    void servesDataDirectoriesAtTheHighestLevel() throws Exception {
        createCluster(UUID.fromString(recording.get("cluster_id").asString()));
        installDataDirectories("cluster.zip");
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient()) {
            finalizeUpgrade(client);
            client.checkpoint();
        }
        cluster.stopAllNodes();
        cluster.deleteData(3, "");
        cluster.startAllNodes();

        assertRecordedAnswers();
    }

    @Test
    void restoresEachTarget() throws Exception {
        restoreTarget("backup");
        if (Files.exists(getReleaseFile("archive.zip"))) {
            cluster.close();
            directory = Files.createDirectory(directory.resolve("second"));
            restoreTarget("archive");
        }
    }

    private void restoreTarget(String name) throws Exception {
        Path backupDirectory = directory.resolve(name);
        extractArchive(name + ".zip", backupDirectory);
        StoredBackups backups = new StoredBackups(backupDirectory);
        assertThat(backups.verifyBackups(null).problems()).isEmpty();
        NodeRestore restore = backups.openBackup(null);
        if (release.equals(FIRST_RELEASE)) {
            assertThatThrownBy(restore::requireStableDecisionIds).hasMessageContaining("--allow-new-decision-ids");
        } else {
            restore.requireStableDecisionIds();
        }
        createCluster(restore.createClusterId());
        for (int nodeId : InProcessCluster.NODE_IDS) {
            restore.restoreNode(NodeConfig.load(cluster.getConfigFile(nodeId)), _ -> {});
        }
        assertRestoredCluster();
        assertNewStreamIsRefusedOnlyForNumberedIds();
        assertFinalizationEndsTheOldDecisionIds();
    }

    @Test
    void servesARestoredClusterWhoseLossWasNotAcceptedYet() throws Exception {
        createCluster(UUID.fromString(recording.get("restored_cluster_id").asString()));
        installDataDirectories("restored.zip");
        assertRestoredCluster();
    }

    /** The cluster's clock continues from the end of the recording, so no window has moved past an event. */
    private void createCluster(UUID clusterId) throws IOException {
        long offsetMillis = recording.get("end_time").asLong() - System.currentTimeMillis();
        cluster = new InProcessCluster(directory, "", clusterId);
        for (int nodeId : InProcessCluster.NODE_IDS) {
            // An interrupted build leaves markers that are ahead of the recorded data.
            cluster.deleteMarker(nodeId);
        }
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setClockOffset(nodeId, Duration.ofMillis(offsetMillis)));
        Files.writeString(directory.resolve("secret"), recording.get("secret").asString());
        Files.writeString(directory.resolve("schema.yaml"), Files.readString(getReleaseFile("schema.yaml")));
    }

    /**
     * From level 2 on, a log records the identity of its directory, so extracted ones are known copies and would wait for an
     * operator. The markers stand for those that an upgrade without a reboot finds.
     */
    private void installDataDirectories(String archiveName) throws IOException {
        extractArchive(archiveName, directory);
        for (int nodeId : InProcessCluster.NODE_IDS) {
            if (FIRST_LEVEL_RELEASES.contains(release)) {
                assertStartIsRefusedWithoutChanges(nodeId);
                StoredLevels.convertData(cluster.loadConfig(nodeId));
            } else {
                ClusterLayout layout = cluster.loadConfig(nodeId).layout();
                MarkerFile.createVerified(
                        MarkerFile.getPath(layout.getClusterId(), nodeId),
                        layout.streamGroups().boxed().toList());
            }
        }
    }

    private void assertStartIsRefusedWithoutChanges(int nodeId) throws IOException {
        Map<Path, String> files = cluster.describeFiles(nodeId);
        assertThatThrownBy(() -> cluster.startNode(nodeId))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("feature level 1", "0.3.0", "upgrade finalize", "--convert-data");
        assertThat(cluster.describeFiles(nodeId)).isEqualTo(files);
    }

    /** The recorded schema tests a hash and has a YAML tag. */
    private void assertSchemaDefectsAreReported() {
        try (VelocityClient client = cluster.connectClient()) {
            assertThat(client.getStatus().problems()).anyMatch(problem -> problem.startsWith("the schema has 2 rule"));
        }
    }

    /** Release 0.1.0 may have added the stream after its backup, with another hash algorithm. */
    private void assertNewStreamIsRefusedOnlyForNumberedIds() {
        try (VelocityClient client = cluster.connectClient()) {
            List<SchemaSource> sources = client.getMetadata().schemas();
            // Omits the rules that only release 0.1.0 accepted.
            String text =
                    sources.getLast().text().replaceFirst("(?s)(  defects:.*?primary_key: card).*?(?=\n  \\S)", "$1")
                            + "  payouts: {fields: {card: {type: string, sensitive: true}}, primary_key: card}\n";
            var command = new MetadataCommand.ApplySchema(
                    sources.size(),
                    "next.yaml",
                    new SchemaSource(text, false),
                    EnumSet.complementOf(EnumSet.of(SchemaRisk.NEW_DECISION_IDS)));
            if (FIRST_LEVEL_RELEASES.contains(release)) {
                assertThatThrownBy(() -> client.submitMetadataCommand(command, false))
                        .hasMessageContaining(
                                release.equals(FIRST_RELEASE)
                                        ? "a backup of release 0.1.0"
                                        : "began before release 0.3.0");
            } else {
                assertThat(client.submitMetadataCommand(command, false).schemas())
                        .hasSize(sources.size() + 1);
            }
        }
    }

    /** The HTTP gateway's client is connected throughout. Outcomes that exist keep their ids. */
    private void assertFinalizationEndsTheOldDecisionIds() throws Exception {
        Path backupDirectory = directory.resolve("finalized-backup");
        // The cluster has the time of the recording, and a backup refuses that from a client that checks clocks.
        try (VelocityClient client =
                cluster.createClientBuilder().checkClock(false).connect()) {
            finalizeUpgrade(client);
            new BackupRun(client, backupDirectory, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
        }
        new StoredBackups(backupDirectory).openBackup(null).requireStableDecisionIds();
        assertThat(sendDecision("transactions", "refund", "\"later\"")
                        .path("decision_id")
                        .asString())
                .as("decision_id of a new key with quotes")
                .isEqualTo(computeDecisionId("later"));
        assertQuotedKeysKeepTheirIdentity();
    }

    private static void finalizeUpgrade(VelocityClient client) {
        int level = FeatureRange.CURRENT_BUILD.maxLevel();
        var command = new MetadataCommand.FinalizeUpgrade(level, true);
        InProcessCluster.waitUntil(
                "the highest level is active",
                () -> catchThrowable(() -> client.submitMetadataCommand(command, false)) == null
                        && client.getMetadata().featureLevels().isLevelActive(level));
    }

    private static String computeDecisionId(String hashedKey) {
        ByteBuffer hash = ByteBuffer.wrap(Hashes.computeSha256(hashedKey.getBytes(StandardCharsets.UTF_8)));
        return new UUID(hash.getLong(), hash.getLong()).toString();
    }

    private void assertRestoredCluster() throws Exception {
        cluster.startAllNodes();
        JsonNode refusal = sendNewRefund();
        assertThat(refusal.path("code").asString()).as("code of %s", refusal).isEqualTo("restore_not_accepted");
        try (VelocityClient client = cluster.connectClient()) {
            assertThat(client.acceptRestore()).isPresent();
        }
        assertRecordedAnswers();
        assertNewWritesCountOnce();
    }

    /** Every node answers the reads from its own replicas. The recorded writes are retries. */
    private void assertRecordedAnswers() throws Exception {
        for (JsonNode exchange : recording.get("exchanges")) {
            for (int nodeId : exchange.has("body") ? List.of(1) : InProcessCluster.NODE_IDS) {
                assertRecordedMembers(exchange.get("answer"), sendRequest(nodeId, exchange), exchange);
            }
            String key = exchange.path("idempotency_key").asString("");
            if (key.startsWith("\"") || key.contains(",")) {
                String otherSpelling = key.startsWith("\"") ? key.substring(1, key.length() - 1) : '"' + key + '"';
                JsonNode retry = exchange.asObject().deepCopy().put("idempotency_key", otherSpelling);
                assertRecordedMembers(exchange.get("answer"), sendRequest(1, retry), retry);
            }
        }
        assertOutcomes("transactions/outcomes", "outcomes");
        JsonNode sourceCount = get("concurrent/keys/source/s").at("/aggregates/count");
        assertThat(sourceCount.asLong()).isPositive();
        assertThat(get("concurrent/keys/destination/d").at("/aggregates/count")).isEqualTo(sourceCount);
    }

    private void assertOutcomes(String path, String recordedName) throws Exception {
        List<JsonNode> expected = sortOutcomes(recording.get(recordedName));
        List<JsonNode> actual = sortOutcomes(get(path).path("outcomes"));
        assertThat(actual).isNotEmpty().hasSameSizeAs(expected);
        for (int index = 0; index < expected.size(); index++) {
            assertRecordedMembers(expected.get(index), actual.get(index), expected.get(index));
        }
    }

    private void assertNewWritesCountOnce() throws Exception {
        String merchantPath = "transactions/keys/merchant/m0";
        JsonNode before = get(merchantPath).get("aggregates");
        for (int attempt = 0; attempt < 2; attempt++) {
            JsonNode appended = sendRequest(2, parseJson("""
                    {"path": "transactions/events",
                     "body": {"id": "new", "fields": {"card": "5500000000000000", "merchant": "m0", "amount": 11}}}"""));
            assertThat(appended.path("status").asString()).isEqualTo(attempt == 0 ? "applied" : "duplicate");
            assertThat(sendNewRefund().at("/fields/refunded").asLong()).isEqualTo(206);
        }
        JsonNode after = get(merchantPath).get("aggregates");
        assertThat(after.get("net_spend").asLong() - before.get("net_spend").asLong())
                .isEqualTo(11);
        assertThat(after.get("refunded_1h").asLong() - before.get("refunded_1h").asLong())
                .isEqualTo(5);
        assertQuotedKeysKeepTheirIdentity();
    }

    /** A decision that the release made after its backup gets the same id again. 0.1.0 derived it from the quotes too. */
    private void assertQuotedKeysKeepTheirIdentity() throws Exception {
        String expectedId = computeDecisionId(release.equals(FIRST_RELEASE) ? "\"lost\"" : "lost");
        for (String key : List.of("\"lost\"", "lost")) {
            assertThat(sendDecision("transactions", "refund", key)
                            .path("decision_id")
                            .asString())
                    .as("decision_id of key %s", key)
                    .isEqualTo(expectedId);
            assertThat(get("transactions/decisions/refund/outcomes/" + key.replace("\"", "%22"))
                            .path("decision_id")
                            .asString())
                    .isEqualTo(expectedId);
        }
        for (String key : List.of("\"first-quoted-1\"", "first-quoted-1")) {
            assertThat(sendDecision("transactions", "refund", key, "4000000000000077")
                            .path("code")
                            .asString())
                    .as("key %s for another card", key)
                    .isEqualTo("identity_conflict");
        }
        for (String key : List.of("\"first-quoted-1\"", "first-quoted-1", "\"lost\"", "lost")) {
            assertThat(sendDecision("defects", "tagged", key).path("code").asString())
                    .as("key %s on another stream", key)
                    .isEqualTo("identity_conflict");
        }
    }

    private JsonNode sendDecision(String stream, String decision, String idempotencyKey) throws Exception {
        return sendDecision(stream, decision, idempotencyKey, "5500000000000000");
    }

    private JsonNode sendDecision(String stream, String decision, String idempotencyKey, String card) throws Exception {
        ObjectNode request = JsonMapper.shared().createObjectNode();
        request.put("path", stream + "/decisions/" + decision).put("idempotency_key", idempotencyKey);
        request.putObject("body").put("key", card).put("event_id", "absent");
        return sendRequest(1, request);
    }

    private JsonNode sendNewRefund() throws Exception {
        return sendRequest(3, parseJson("""
                {"path": "transactions/decisions/refund", "idempotency_key": "new",
                 "body": {"key": "5500000000000000", "event_id": "first-plain", "parameters": {"amount": 5}}}"""));
    }

    /** A later release may add members to an answer. */
    private static void assertRecordedMembers(JsonNode expected, JsonNode actual, JsonNode context) {
        expected.forEachEntry((name, value) -> {
            if (!VARYING_MEMBERS.contains(name)) {
                assertThat(actual.get(name))
                        .as("member %s of %s; recorded: %s", name, actual, context)
                        .isEqualTo(value);
            }
        });
    }

    private static List<JsonNode> sortOutcomes(JsonNode outcomes) {
        return outcomes.valueStream()
                .sorted(Comparator.comparing(
                        outcome -> outcome.get("decision_id").asString()))
                .toList();
    }

    private JsonNode get(String path) throws Exception {
        return sendRequest(1, JsonMapper.shared().createObjectNode().put("path", path));
    }

    private JsonNode sendRequest(int nodeId, JsonNode exchange) throws Exception {
        String path = exchange.get("path").asString();
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + cluster.getHttpPort(nodeId) + "/v1/streams/"
                        + path + (path.contains("?") ? "&" : "?") + "timeout_ms=60000"));
        if (exchange.has("body")) {
            request.POST(
                    HttpRequest.BodyPublishers.ofString(exchange.get("body").toString()));
        }
        if (exchange.has("idempotency_key")) {
            request.header("Idempotency-Key", exchange.get("idempotency_key").asString());
        }
        return parseJson(InProcessCluster.callUntilUndelayed(
                () -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                        .join()
                        .body()));
    }

    private static JsonNode parseJson(String text) {
        return JsonMapper.shared().readTree(text);
    }

    private Path getReleaseFile(String name) {
        return Path.of("../compatibility", release, name);
    }

    private void extractArchive(String name, Path targetDirectory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(getReleaseFile(name));
                Stream<Path> paths = Files.walk(archive.getPath("/"))) {
            for (Path path : paths.toList()) {
                Path target = targetDirectory.resolve(path.toString().substring(1));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else {
                    Files.copy(path, target);
                }
            }
        }
    }
}
