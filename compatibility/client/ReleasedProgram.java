import com.nivaro.velocity.client.*;
import com.nivaro.velocity.protocol.*;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;

/** Uses the documented API of the client of release 0.1.0, against which it compiles. It is never run or edited. */
class ReleasedProgram {
    static VelocityClient connectClient(SSLContext context) {
        VelocityClientBuilder builder = VelocityClient.builder()
                .servers("127.0.0.1:7400")
                .zone("a")
                .timeout(Duration.ofSeconds(1))
                .maxInFlight(10)
                .readYourWrites(true)
                .threadFactory(Thread::new)
                .tls(ClientTls.fromCaFile(Path.of("ca.pem")))
                .tls(context::createSSLEngine)
                .credential(Credential.fromFile(Path.of("credential")))
                .credential(Credential.parse(Credential.generate().getSecret()))
                .credential(Credential.fromEnvironment());
        try (VelocityClient client = builder.build()) {
            Runnable shutdownHook = client::close;
        }
        return builder.connect();
    }

    static Token appendEvent(VelocityClient client) {
        Event event = Event.withId("e1").withTime(1L).with("card", "1").with("amount", 1).with("online", true);
        event = event.withDecision("limit").withParameter("a", "b").withParameter("c", 1).withParameter("d", true);
        AppendOptions options = AppendOptions.DEFAULTS
                .withInclude(List.of("merchant"))
                .withExcludeCurrent(true)
                .withTimeout(Duration.ofSeconds(1));
        List<CompletableFuture<AppendResult>> futures =
                List.of(client.appendAsync("s", event), client.appendAsync("s", event, options));
        futures.get(0).exceptionally(failure -> {
            throw new IllegalStateException(Futures.unwrapFailure(failure));
        });
        AppendResult result = Futures.getResult(futures.get(1));
        Map<String, ReadResult> included = client.append("s", event).included();
        List<String> missing = client.append("s", event, options).missing();
        DecisionResult decision = result.isDuplicate() || result.isDeclined() ? result.decision() : null;
        Position position = result.asOf() > 0 ? result.position() : result.originalPosition();
        long sum = position.partition() + position.epoch() + position.offset();
        AppendResult stub = new AppendResult(
                result.aggregates(), 1, position, null, included, missing, decision, result.clusterId());
        return Token.parse(result.getToken().toString()).merge(stub.getToken());
    }

    static void readKeys(VelocityClient client, Token token) {
        ReadOptions options = ReadOptions.DEFAULTS
                .withMaxStaleness(Duration.ofSeconds(1))
                .withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS)
                .withMinPosition(token)
                .withSources()
                .withPinnedNode(1)
                .withTimeout(Duration.ofSeconds(1));
        ReadResult result = client.read("s", "pair", CompositeKeys.joinValues("a", "b"), options);
        Map<Integer, Long> sources = client.readAsync("s", "k", "v", options).join().sources();
        long age = client.readAsync("s", "k", "v").join().stale() ? result.stalenessMillis() : result.nodeId();
        Aggregates aggregates = client.read("s", "k", "v").aggregates();
        long count = aggregates.getLong("count");
        BigInteger spend = aggregates.getBigInteger("spend");
        Double average = aggregates.getDouble("average");
        String last = aggregates.getString("last");
        Object value = aggregates.getValue("last");
        Map<String, Object> values = aggregates.toMap();
        List<List<String>> names =
                List.of(aggregates.getNames(), aggregates.getCappedNames(), aggregates.getIncompleteNames());
        EventResult found = client.readEventAsync("s", "v", "e1", options).join();
        StoredEvent event = client.readEvent("s", "v", "e1", options).event();
        values = event.time() > event.appendPosition().offset() ? event.fields() : values;
        StateResult state = client.readStateAsync("s", "k", "v", options).join();
        values = client.readState("s", "k", "v", options).state();
    }

    static UUID decideRefund(VelocityClient client) {
        DecisionRequest request = DecisionRequest.of("refund", "r1", "1")
                .withEventId("e1")
                .with("amount", 1)
                .with("note", "")
                .with("partial", true)
                .withTimeout(Duration.ofSeconds(1));
        Optional<DecisionResult> stored = client.findOutcome("s", "refund", "r1");
        stored = client.findOutcomeAsync("s", "refund", "r1", ReadOptions.DEFAULTS).join();
        OutcomePage page = client.readOutcomes("s", client.readOutcomesAsync("s", null).join().cursor());
        page = client.readOutcomes("s", page.cursor(), VelocityClient.MAX_OUTCOME_PAGE_SIZE, ReadOptions.DEFAULTS);
        for (DecisionResult outcome : page.outcomes()) {
            List<String> texts = List.of(
                    outcome.reason(), outcome.decision(), outcome.idempotencyKey(), outcome.key(), outcome.eventId());
            List<Map<String, Object>> values = List.of(outcome.values(), outcome.state(), outcome.parameters());
        }
        try {
            DecisionResult result = client.decide("s", request);
            return result.approved() && !result.replayed() ? result.decisionId() : null;
        } catch (VelocityException failure) {
            ErrorCode code = failure.getCode();
            boolean shouldRetry = switch (code) {
                case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN -> failure.isRetryable() || failure.isOutcomeUnknown();
                case IDENTITY_CONFLICT, INVALID_INPUT, FORBIDDEN, RESTORE_NOT_ACCEPTED -> false;
                default -> code.getHttpStatus() >= 500;
            };
            return shouldRetry ? client.decideAsync("s", request).join().decisionId() : null;
        }
    }

    static void operateCluster(VelocityClient client) {
        ClusterStatus status = client.getStatus();
        List<String> problems = status.isHealthy() ? List.of() : client.getStatusAsync().join().problems();
        boolean isReachable = status.nodes().stream().allMatch(ClusterStatus.Node::reachable);
        int ownerNodeId = status.partitions().get(0).ownerNodeId();
        ClusterLayout layout = client.getLayout();
        SchemaDescriptor.Stream stream = client.getSchema().streams().get(0);
        List<SchemaProgress> progress = client.getSchemaProgress();
        MetadataState metadata = client.submitMetadataCommand(new MetadataCommand.RemoveNodes(List.of(4)), true);
        List<PlannedMove> plan = client.getMetadata().plan();
        client.checkpoint();
        client.acceptDataLoss(layout.getNodes().get(0).id());
        Optional<Instant> lostSince = client.acceptRestore();
    }
}
