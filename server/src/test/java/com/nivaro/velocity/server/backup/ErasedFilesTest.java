package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.RestoreSelection;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erases a key with distinctive values, and searches every file of the nodes, of a later backup and of its restore. */
@Tag("extended")
final class ErasedFilesTest {
    private static final String STREAM = "transactions";
    private static final String ERASED_CARD = "4539871236540987";
    private static final String ERASED_EMAIL = "erased.holder@example.org";
    private static final String ERASED_NOTE = "confidential-refund-note";
    private static final long ERASED_AMOUNT = 987_654_321_987L;
    private static final FileSearch SEARCH =
            new FileSearch(List.of(ERASED_CARD, ERASED_EMAIL, ERASED_NOTE), ERASED_AMOUNT);
    private static final int CARD_COUNT = 10;

    /** Their ids alone fill a page of a segment. */
    private static final int EVENTS_PER_CARD = 400;

    private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(5);

    /** A purge waits for the exact windows, so they are short. */
    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: string, merchant: string, email: string, amount: int}
                mutable_fields:
                  refunded: {type: int, default: 0}
                primary_key: card
                local_keys:
                  card_email: [card, email]
                composite_keys:
                  card_merchant: [card, merchant]
                state:
                  limit: {type: int, default: 9000000000000}
                aggregates:
                  card:
                    count_2s: {function: count, window: 2s}
                    count_30d: {function: count, window: 30d, resolution: 1d}
                    last_email: {function: last, field: email, window: 90d}
                  card_email:
                    max_30d: {function: max, field: amount, window: 30d, resolution: 1d}
                  card_merchant:
                    count_2s: {function: count, window: 2s}
                    count_30d: {function: count, window: 30d, resolution: 1d}
                  merchant:
                    count_30d: {function: count, window: 30d, resolution: 1d}
                decisions:
                  authorize:
                    target: append
                    require:
                      - {condition: "event.amount <= state.limit", reason: limit_exceeded}
                  set_limit:
                    target: key
                    parameters: {limit: int}
                    update: {limit: "params.limit"}
                  refund:
                    target: event
                    parameters: {amount: int, note: string}
                    update: {refunded: "event.refunded + params.amount"}
            """;

    @TempDir
    Path directory;

    @Test
    void leavesNoValueOfTheKeyInAnyFileAndKeepsAllOthers() throws Exception {
        Path earlierBackups = directory.resolve("earlier");
        Path laterBackups = directory.resolve("later");
        String earlierId;
        try (InProcessCluster cluster = createCluster("source", UUID.randomUUID())) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                writeHistory(client);
                client.checkpoint();
                earlierId = takeBackup(client, earlierBackups);
            }
            cluster.stopAllNodes();
            assertThat(SEARCH.findFiles(directory.resolve("source")))
                    .as("the files that have the key before its erasure")
                    .anyMatch(name -> name.contains("/wal/"))
                    .anyMatch(name -> name.contains("/segment-"))
                    .anyMatch(name -> name.contains("/window-"))
                    .anyMatch(name -> name.endsWith("/manifest"));
            assertThat(SEARCH.findFiles(earlierBackups)).isNotEmpty();

            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.erase(STREAM, ERASED_CARD);
                waitForPurge(client);
                assertErasedAlone(client);
                takeBackup(client, laterBackups);
                takeBackup(client, earlierBackups);
            }
            cluster.stopAllNodes();
            assertThat(SEARCH.findFiles(directory.resolve("source"))).isEmpty();
            assertThat(SEARCH.findFiles(laterBackups)).isEmpty();
            assertThat(countErasedFeedRecords(directory.resolve("source/data-1/state")))
                    .as("the refund and the change of the limit")
                    .isEqualTo(2);
        }

        try (InProcessCluster restored = restoreCluster(new StoredBackups(laterBackups).openBackup(null), "restored");
                VelocityClient client = restored.connectClient()) {
            client.acceptRestore();
            assertErasedAlone(client);
        }
        assertThat(SEARCH.findFiles(directory.resolve("restored"))).isEmpty();

        try (InProcessCluster restored =
                        restoreCluster(new StoredBackups(earlierBackups).openBackup(earlierId), "reverted");
                VelocityClient client = restored.connectClient()) {
            client.acceptRestore();
            assertErasedAlone(client);
            waitForPurge(client);
        }
        assertThat(SEARCH.findFiles(directory.resolve("reverted"))).isEmpty();

        new StoredBackups(earlierBackups).pruneBackups(1);
        assertThat(SEARCH.findFiles(earlierBackups)).isEmpty();
    }

    @Test
    void repeatsTheErasuresOfTheArchivedLogInARestoreOfAnEarlierCut() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            Instant cutTime;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                fixture.client.append(STREAM, PaymentTraffic.createCharge(1));
                fixture.client.append(STREAM, PaymentTraffic.createCharge(2));
                cutTime = Instant.ofEpochMilli(follower.waitForCut());
                fixture.client.erase(STREAM, "card-1");
                follower.waitForCut();
            }
            try (InProcessCluster restored = fixture.restoreCluster(cutTime, RestoreSelection.Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                assertErased(() -> client.readEvent(STREAM, "card-1", "charge-1", ReadOptions.DEFAULTS));
                assertThat(client.readEvent(STREAM, "card-2", "charge-2", ReadOptions.DEFAULTS)
                                .event())
                        .isNotNull();
            }
        }
    }

    private static void writeHistory(VelocityClient client) {
        for (String card : listCards()) {
            IntStream.range(0, EVENTS_PER_CARD)
                    .mapToObj(number -> client.appendAsync(STREAM, createEvent(card, number)))
                    .toList()
                    .forEach(CompletableFuture::join);
            client.decide(STREAM, createRefund(card));
            client.decide(
                    STREAM,
                    DecisionRequest.of("set_limit", "limit-" + listCards().indexOf(card), card)
                            .with("limit", getAmount(card)));
        }
    }

    private static void assertErasedAlone(VelocityClient client) {
        assertErased(() -> client.append(STREAM, createEvent(ERASED_CARD, 0)));
        assertErased(() -> client.decide(STREAM, createRefund(ERASED_CARD)));
        assertErased(() -> client.findOutcome(STREAM, "refund", "refund-0"));
        for (String card : listCards().subList(1, CARD_COUNT)) {
            assertThat(client.append(STREAM, createEvent(card, 1)).isDuplicate())
                    .isTrue();
            assertThat(client.decide(STREAM, createRefund(card)).replayed()).isTrue();
            for (int nodeId : InProcessCluster.NODE_IDS) {
                ReadOptions options = ReadOptions.DEFAULTS.withPinnedNode(nodeId);
                assertThat(client.listEvents(STREAM, ListRequest.forKey(card).withLimit(1000), options)
                                .events())
                        .hasSize(EVENTS_PER_CARD)
                        .allMatch(event -> getEmail(card).equals(event.fields().get("email")));
                assertThat(client.readState(STREAM, "card", card, options).state())
                        .containsEntry("limit", getAmount(card));
                assertThat(client.read(STREAM, "card", card, options)
                                .aggregates()
                                .getLong("count_30d"))
                        .isEqualTo(EVENTS_PER_CARD);
            }
        }
        assertThat(client.read(STREAM, "merchant", "merchant-0").aggregates().getLong("count_30d"))
                .isEqualTo(CARD_COUNT * EVENTS_PER_CARD / 10);
    }

    /** The writes advance log time, and the checkpoints replace those that a node takes every minute. */
    private static void waitForPurge(VelocityClient client) {
        for (int nodeId : InProcessCluster.NODE_IDS) {
            // A replica counts an erasure once it has applied it.
            for (int number = 0; number < 100; number++) {
                client.read(STREAM, "card", "filler-" + number, ReadOptions.DEFAULTS.withPinnedNode(nodeId));
            }
        }
        long deadlineNanos = System.nanoTime() + PURGE_TIMEOUT.toNanos();
        while (!isPurged(client.getStatus())) {
            assertThat(System.nanoTime() < deadlineNanos)
                    .as("every node has purged the key")
                    .isTrue();
            IntStream.range(0, 30)
                    .mapToObj(number -> client.appendAsync(
                            STREAM,
                            Event.withId(UUID.randomUUID().toString())
                                    .with("card", "filler-" + number)
                                    .with("merchant", "filler")
                                    .with("email", "filler")
                                    .with("amount", 1)))
                    .toList()
                    .forEach(CompletableFuture::join);
            client.checkpoint();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
        }
    }

    /** A status that is not healthy can lack the counters of a shard. */
    private static boolean isPurged(ClusterStatus status) {
        return status.isHealthy()
                && status.nodes().stream()
                        .noneMatch(node -> node.counters().containsKey(ShardStatus.UNPURGED_ERASURE_COUNT));
    }

    private static long countErasedFeedRecords(Path stateDirectory) throws IOException {
        List<Integer> partitions = CheckpointStorage.listPartitions(stateDirectory);
        List<byte[]> keys = IntStream.range(0, CARD_COUNT * EVENTS_PER_CARD)
                .mapToObj(index -> RecordKeys.createFeedKey(0, index))
                .toList();
        long recordCount = 0;
        try (var storage = new CheckpointStorage(stateDirectory, CheckpointOptions.createUnpaced(partitions.size()))) {
            for (int partition : partitions) {
                recordCount += storage.openPartition(partition).readRecords(keys).stream()
                        .filter(value -> value != null && OutcomeRecord.isErased(value))
                        .count();
            }
        }
        return recordCount;
    }

    private static List<String> listCards() {
        return IntStream.range(0, CARD_COUNT)
                .mapToObj(index -> index == 0 ? ERASED_CARD : "card-" + index)
                .toList();
    }

    private static Event createEvent(String card, int number) {
        Event event = Event.withId(createEventId(number))
                .with("card", card)
                .with("merchant", "merchant-" + number % 10)
                .with("email", getEmail(card))
                .with("amount", getAmount(card));
        return number % 2 == 0 ? event : event.withDecision("authorize");
    }

    private static DecisionRequest createRefund(String card) {
        return DecisionRequest.of("refund", "refund-" + listCards().indexOf(card), card)
                .withEventId(createEventId(0))
                .with("amount", getAmount(card))
                .with("note", card.equals(ERASED_CARD) ? ERASED_NOTE : "note");
    }

    private static String createEventId(int number) {
        return UUID.nameUUIDFromBytes(Integer.toString(number).getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private static String getEmail(String card) {
        return card.equals(ERASED_CARD) ? ERASED_EMAIL : card + "@example.org";
    }

    private static long getAmount(String card) {
        return card.equals(ERASED_CARD) ? ERASED_AMOUNT : 100;
    }

    private static void assertErased(ThrowingCallable call) {
        InProcessCluster.assertRefused(ErrorCode.ERASED, call);
    }

    private static String takeBackup(VelocityClient client, Path target) throws IOException, InterruptedException {
        return new BackupRun(client, target, new BackupRun.Options(null, 1L << 40, _ -> {}))
                .takeBackup()
                .backup()
                .id();
    }

    private InProcessCluster createCluster(String name, UUID clusterId) throws IOException {
        var cluster = new InProcessCluster(Files.createDirectory(directory.resolve(name)), "", clusterId);
        Files.writeString(directory.resolve(name, "schema.yaml"), SCHEMA);
        return cluster;
    }

    private InProcessCluster restoreCluster(NodeRestore restore, String name) throws IOException {
        InProcessCluster restored = createCluster(name, restore.createClusterId());
        Files.copy(
                directory.resolve("source/secret"),
                directory.resolve(name, "secret"),
                StandardCopyOption.REPLACE_EXISTING);
        for (int nodeId : InProcessCluster.NODE_IDS) {
            restore.restoreNode(restored.loadConfig(nodeId), _ -> {});
        }
        restored.startAllNodes();
        return restored;
    }
}
