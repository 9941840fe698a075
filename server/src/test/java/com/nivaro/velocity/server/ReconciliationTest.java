package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.assertRefused;
import static com.nivaro.velocity.server.InProcessCluster.waitForProblem;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.storage.checkpoint.StoredRecords;
import com.nivaro.velocity.storage.checkpoint.StoredRecords.Version;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of one partition lack records that a release with feature level 3 has lost in a catch-up, and are then upgraded. */
@Tag("extended")
final class ReconciliationTest {
    private static final String STREAM = "transactions";
    private static final String ACCOUNTS = "accounts";
    private static final int CHARGE_COUNT = 12;
    private static final String ACCOUNTS_SCHEMA = """
              accounts:
                fields: {account: string, card: string, amount: int}
                primary_key: account
                retention: 30d
                local_keys: {card: [account, card]}
                state:
                  limit: {type: int, default: 0}
                  spent: {type: int, default: 0, key: card}
                aggregates:
                  account:
                    max_5m: {function: max, field: amount, window: 5m}
                decisions:
                  set_limit:
                    target: key
                    parameters: {limit: int}
                    require: [{condition: "params.limit >= 0", reason: negative}]
                    update: {limit: "params.limit"}
                  spend:
                    target: append
                    require: [{condition: "event.amount > 0", reason: not_positive}]
                    update: {spent: "state.spent + event.amount"}
            """;

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    /** What every replica stores after {@link #storeDecisions}. */
    private List<Version> versions;

    @BeforeEach
    void storeDecisions() throws IOException {
        cluster = new InProcessCluster(directory, "");
        Path schema = directory.resolve("schema.yaml");
        Files.writeString(schema, Files.readString(schema) + ACCOUNTS_SCHEMA);
        for (int nodeId : NODE_IDS) {
            Path config = cluster.getConfigFile(nodeId);
            Files.writeString(
                    config,
                    Files.readString(config)
                            .replace("partition_count: 6", "partition_count: 1")
                            .replace("shard_count: 2", "shard_count: 1"));
            cluster.setSupportedLevels(nodeId, new FeatureRange(FeatureRange.THIRD_LEVEL, FeatureRange.THIRD_LEVEL));
        }
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            for (int number = 0; number < CHARGE_COUNT; number++) {
                client.append(
                        STREAM,
                        Event.withId("charge")
                                .with("card", "card-" + number)
                                .with("merchant", "m1")
                                .with("amount", 100));
                client.decide(STREAM, createRefund("refund-" + number, number, 60));
            }
            for (int round = 1; round <= 2; round++) {
                for (int number = 0; number < 4; number++) {
                    updateAccount(client, number, round);
                }
                writeCheckpoints(client);
            }
        }
        cluster.stopAllNodes();
        versions = getRecords(1).listVersions();
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void completesTwoReplicasThatLackOtherRecordsBeforeTheUpgradeIsFinalized() throws IOException {
        getRecords(1).removeVersions(selectLostVersions(0));
        getRecords(2).removeVersions(selectLostVersions(1));
        // No majority has the newest state of these keys.
        getRecords(3)
                .removeVersions(selectLostVersions(1).stream()
                        .filter(ReconciliationTest::isKeyState)
                        .toList());

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForReconciliation(client);
            assertRefundsReplay(client);
            assertThat(getRecords(1).isProven()).isFalse();
            finalizeUpgrade(client);
            waitUntil(
                    "the results are stored",
                    () -> NODE_IDS.stream()
                            .allMatch(nodeId -> getRecords(nodeId).isProven()));
        }

        assertAllReplicasComplete();
    }

    @Test
    void keepsTheRecordsOfTheLastCompleteReplicaWhenItCopiesFromAnIncompleteOne() throws IOException {
        getRecords(1).removeVersions(selectLostVersions(0));
        getRecords(2).removeVersions(selectLostVersions(0));
        getRecords(3).deleteIndexFiles();

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForReconciliation(client);
            assertRefundsReplay(client);
        }

        assertAllReplicasComplete();
        assertThat(getRecords(3).listSupersededStores()).isEmpty();
    }

    @Test
    void keepsTheStateOfAGuardedAppendThatHasExpiredSinceItsFormerStore() throws IOException {
        List<Version> formerVersions = versions;
        Path formerStore = directory.resolve("former-store");
        getRecords(3).copyStore(formerStore);
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            updateAccount(client, 0, 3);
            writeCheckpoints(client);
        }
        cluster.stopAllNodes();
        // The events were late, so expiry has removed them before the earlier ones.
        removeFromAllReplicas(getRecords(1).listVersions().stream()
                .filter(version -> !formerVersions.contains(version) && isOfGuardedAppend(version))
                .toList());
        versions = getRecords(1).listVersions();
        getRecords(3).addSupersededStore(formerStore);

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForReconciliation(client);
            assertThat(client.getStatus().problems()).noneMatch(problem -> problem.contains("loss of records"));
        }

        assertAllReplicasComplete();
    }

    @Test
    void stopsDecisionsUntilTheSecondOutcomeOfAnIdempotencyKeyIsAccepted() throws IOException {
        List<Version> lost = selectVersions(version -> isOutcomeOf("refund-3", version));
        decideOnIncompleteReplicas(lost, createRefund("refund-3", 3, 60));

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForProblem(
                    client,
                    "idempotency keys that were decided twice: 1; the nodes' logs name the idempotency keys; run `velocity upgrade finalize`");
            waitForReconciliation(client);
            waitUntil("the owner refuses decisions", () -> refusesDecisions(client));
            acceptLoss(client, "idempotency keys that were decided twice: 1");
        }

        cluster.stopAllNodes();
        for (int nodeId : NODE_IDS) {
            assertThat(getRecords(nodeId).listVersions()).containsAll(lost);
        }
    }

    @Test
    void stopsDecisionsAfterARefundOfAChargeWhoseUpdateWasMissing() throws IOException {
        Version update = selectVersions(ReconciliationTest::isUpdate).get(3);
        decideOnIncompleteReplicas(List.of(update), createRefund("second", 3, 60));

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            acceptLoss(client, "approvals of events that lack an update: 2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsSuchARefundAfterCopiesHaveReplacedTheIncompleteReplicas(boolean isAuditedBefore) throws IOException {
        Version update = selectVersions(ReconciliationTest::isUpdate).get(3);
        decideOnIncompleteReplicas(List.of(update), createRefund("second", 3, 60));
        // Only node 2 then has the evidence.
        getRecords(1).replaceVersions(getRecords(3).listVersions());
        if (isAuditedBefore) {
            upgradeNodes();
            try (VelocityClient client = cluster.connectClient()) {
                waitForReconciliation(client);
            }
            cluster.stopAllNodes();
            getRecords(2).replaceVersions(getRecords(3).listVersions());
        } else {
            getRecords(2).deleteIndexFiles();
        }

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            acceptLoss(client, "approvals of events that lack an update: 2");
        }
    }

    @Test
    void reportsNoKeyStateThatADecisionHasUpdatedUnderAnEarlierSchema() throws IOException {
        String schema = Files.readString(directory.resolve("schema.yaml"));
        String freeze =
                "      freeze: {target: key, require: [{condition: \"state.limit >= 0\", reason: negative}]%s}\n      spend:";
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            applySchema(client, 1, schema.replace("      spend:", freeze.formatted(", update: {limit: \"0\"}")));
            client.decide(ACCOUNTS, DecisionRequest.of("freeze", "freeze", "account-0"));
            applySchema(client, 2, schema.replace("      spend:", freeze.formatted("")));
            writeCheckpoints(client);
        }
        cluster.stopAllNodes();

        assertUpgradeFindsNothing();
    }

    @Test
    void reportsNoApprovalFromBeforeItsDecisionHadAnUpdate() throws IOException {
        String schema = Files.readString(directory.resolve("schema.yaml"));
        String review =
                "      review: {target: event, require: [{condition: \"event.amount > 0\", reason: empty}]%s}\n      cancel_refund:";
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            applySchema(client, 1, schema.replace("      cancel_refund:", review.formatted("")));
            for (int number = 0; number < 2; number++) {
                client.decide(
                        STREAM,
                        DecisionRequest.of("review", "review-" + number, "card-" + number)
                                .withEventId("charge"));
            }
            client.decide(STREAM, createRefund("second", 1, 10));
            applySchema(
                    client,
                    2,
                    schema.replace("      cancel_refund:", review.formatted(", update: {refunded: \"event.amount\"}")));
            writeCheckpoints(client);
        }
        cluster.stopAllNodes();

        assertUpgradeFindsNothing();
    }

    @Test
    void stopsDecisionsUntilAGapThatNoReplicaCanFillIsAccepted() throws IOException {
        List<Version> lost = new ArrayList<>(selectVersions(version -> isOutcomeOf("refund-3", version)));
        lost.add(selectVersions(ReconciliationTest::isUpdate).get(5));
        removeFromAllReplicas(lost);

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            acceptLoss(client, "outcomes that no replica has: 1, approvals of events that lack an update: 1");
        }
    }

    @Test
    void stopsDecisionsUntilKeyStateThatNoReplicaHasIsAccepted() throws IOException {
        removeFromAllReplicas(List.of(findNewestState(false)));

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            acceptLoss(client, "approvals whose key state no replica has: 1");
        }
    }

    @Test
    @ExpectedToFail(message = "the lost state stops decisions")
    void reportsKeyStateOfAGuardedAppendThatNoReplicaHas() throws IOException {
        removeFromAllReplicas(List.of(findNewestState(true)));

        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            finalizeUpgrade(client);
            waitUntil(
                    "all findings are logged",
                    () -> NODE_IDS.stream()
                            .allMatch(nodeId -> getRecords(nodeId).isProven()));

            assertThat(refusesDecisions(client))
                    .as("the lost state stops decisions")
                    .isTrue();
        }
    }

    @Test
    void changesAndReportsNothingInCompleteReplicasThatDecideMeanwhile() throws IOException {
        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            client.erase(STREAM, "card-1");
            finalizeUpgrade(client);
            int round = 3;
            do {
                updateAccount(client, 0, round++);
            } while (!NODE_IDS.stream().allMatch(nodeId -> getRecords(nodeId).isProven()));

            assertThat(refusesDecisions(client)).isFalse();
            for (int nodeId : NODE_IDS) {
                assertThat(client.readState(
                                        ACCOUNTS, "account", "account-0", ReadOptions.DEFAULTS.withPinnedNode(nodeId))
                                .state())
                        .containsEntry("limit", 1000L * (round - 1));
            }
        }
    }

    private void assertUpgradeFindsNothing() throws IOException {
        upgradeNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForReconciliation(client);
            finalizeUpgrade(client);
            waitUntil(
                    "all findings are logged",
                    () -> NODE_IDS.stream()
                            .allMatch(nodeId -> getRecords(nodeId).isProven()));

            assertThat(refusesDecisions(client)).isFalse();
        }
    }

    private void removeFromAllReplicas(List<Version> lostVersions) throws IOException {
        for (int nodeId : NODE_IDS) {
            getRecords(nodeId).removeVersions(lostVersions);
        }
    }

    /** Returns the last state of a card, which guarded appends update, or of an account. */
    private Version findNewestState(boolean isOfCard) {
        return selectVersions(version -> isKeyState(version)
                        && new String(version.decodeKey(), StandardCharsets.ISO_8859_1).contains("card") == isOfCard)
                .getLast();
    }

    /** The owner lacks {@code lostVersions} when it decides. Node 3 has them afterwards. */
    private void decideOnIncompleteReplicas(List<Version> lostVersions, DecisionRequest request) throws IOException {
        removeFromAllReplicas(lostVersions);
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            client.decide(STREAM, request);
            writeCheckpoints(client);
        }
        cluster.stopAllNodes();
        List<Version> newVersions = new ArrayList<>(getRecords(3).listVersions());
        selectVersions(version -> !lostVersions.contains(version)).forEach(newVersions::remove);
        getRecords(3)
                .replaceVersions(
                        Stream.concat(versions.stream(), newVersions.stream()).toList());
    }

    /** A replica's checkpoint has only what it has applied, so this first waits until all have the owner's writes. */
    private static void writeCheckpoints(VelocityClient client) {
        for (int nodeId : NODE_IDS) {
            client.read(STREAM, "card", "card-0", ReadOptions.DEFAULTS.withPinnedNode(nodeId));
        }
        client.checkpoint();
    }

    /** Finalizes the upgrade, and checks that {@code finding} stops decisions until its acceptance, and no longer. */
    private void acceptLoss(VelocityClient client, String finding) throws IOException {
        finalizeUpgrade(client);
        waitUntil(
                "all findings are logged",
                () -> NODE_IDS.stream().allMatch(nodeId -> getRecords(nodeId).isProven()));
        client.checkpoint();
        cluster.stopAllNodes();
        cluster.startAllNodes();
        waitForProblem(client, finding);
        assertRefused(ErrorCode.RESTORE_NOT_ACCEPTED, () -> client.decide(STREAM, createRefund("later", 7, 1)));

        client.acceptRestore();

        assertThat(client.decide(STREAM, createRefund("later", 7, 1)).approved())
                .isTrue();
        waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
    }

    private static void applySchema(VelocityClient client, int baseVersion, String text) {
        client.submitMetadataCommand(
                new MetadataCommand.ApplySchema(
                        baseVersion, "s.yaml", new SchemaSource(text, false), Set.of(SchemaRisk.values())),
                false);
        waitUntil(
                "the partition has the version",
                () -> client.getSchemaProgress().getFirst().version() > baseVersion);
    }

    private void upgradeNodes() throws IOException {
        NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, FeatureRange.CURRENT_BUILD));
        cluster.startAllNodes();
    }

    private static void finalizeUpgrade(VelocityClient client) {
        waitUntil("feature level 4 is active", () -> {
            try {
                return client.submitMetadataCommand(
                                new MetadataCommand.FinalizeUpgrade(FeatureRange.FOURTH_LEVEL), false)
                        .featureLevels()
                        .isLevelActive(FeatureRange.FOURTH_LEVEL);
            } catch (VelocityException nodeHasNotReported) {
                return false;
            }
        });
    }

    private static void waitForReconciliation(VelocityClient client) {
        waitUntil(
                "all replicas are reconciled",
                () -> client.getStatus().nodes().stream()
                        .allMatch(node -> node.counters().getOrDefault("unreconciled_replica_count", 1L) == 0));
    }

    private static boolean refusesDecisions(VelocityClient client) {
        try {
            client.decide(STREAM, createRefund("probe", 8, 1));
            return false;
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.RESTORE_NOT_ACCEPTED);
            return true;
        }
    }

    private static void assertRefundsReplay(VelocityClient client) {
        for (int number = 0; number < CHARGE_COUNT; number++) {
            assertThat(client.decide(STREAM, createRefund("refund-" + number, number, 60))
                            .replayed())
                    .isTrue();
        }
    }

    private void assertAllReplicasComplete() throws IOException {
        cluster.stopAllNodes();
        for (int nodeId : NODE_IDS) {
            List<Version> stored = getRecords(nodeId).listVersions();
            assertThat(mapNewestValues(stored)).as("node %s", nodeId).isEqualTo(mapNewestValues(versions));
            // An export reads the outcomes in this order.
            assertThat(stored.stream()
                            .filter(version -> RecordKeys.isOutcomeKey(version.decodeKey()))
                            .map(version -> OutcomeRecord.getOffset(version.decodeValue())))
                    .isSorted();
        }
    }

    private static Map<String, String> mapNewestValues(List<Version> stored) {
        Map<String, String> valuesByKey = new TreeMap<>();
        stored.forEach(version -> valuesByKey.put(version.key(), version.value()));
        return valuesByKey;
    }

    /** Returns every second binding, outcome with its feed record, update, and newest key state. */
    private List<Version> selectLostVersions(int remainder) {
        Map<String, String> newestValues = mapNewestValues(versions);
        List<Predicate<Version>> kinds = List.of(
                version -> RecordKeys.isBindingKey(version.decodeKey()),
                version -> RecordKeys.isOutcomeKey(version.decodeKey()),
                ReconciliationTest::isUpdate,
                version ->
                        isKeyState(version) && newestValues.get(version.key()).equals(version.value()));
        List<Version> lost = new ArrayList<>();
        for (Predicate<Version> kind : kinds) {
            List<Version> selected = selectVersions(kind);
            assertThat(selected).hasSizeGreaterThanOrEqualTo(CHARGE_COUNT);
            for (int index = remainder; index < selected.size(); index += 2) {
                Version version = selected.get(index);
                lost.add(version);
                lost.addAll(selectVersions(other ->
                        RecordKeys.isFeedKey(other.decodeKey()) && other.value().equals(version.value())));
            }
        }
        return lost;
    }

    private List<Version> selectVersions(Predicate<Version> isSelected) {
        return versions.stream().filter(isSelected).toList();
    }

    private static boolean isOutcomeOf(String idempotencyKey, Version version) {
        byte[] key = version.decodeKey();
        return (RecordKeys.isOutcomeKey(key)
                        || (RecordKeys.isFeedKey(key) && RecordKeys.readStreamId(new ByteReader(key)) == 0))
                && OutcomeRecord.decodeOutcome(version.decodeValue())
                        .request()
                        .readIdempotencyKey()
                        .equals(idempotencyKey);
    }

    private static boolean isOfGuardedAppend(Version version) {
        byte[] key = version.decodeKey();
        return RecordKeys.isEventKey(key)
                || (RecordKeys.isFeedKey(key) && FeedRecord.isOfAppend(version.decodeValue()));
    }

    private static boolean isUpdate(Version version) {
        return RecordKeys.isEventKey(version.decodeKey()) && !version.isFirstVersion();
    }

    private static boolean isKeyState(Version version) {
        return RecordKeys.isStateKey(version.decodeKey(), 0);
    }

    /** The second card has the value that the first had before, so only its own outcomes order a card's state. */
    private static void updateAccount(VelocityClient client, int number, int round) {
        String account = "account-" + number;
        client.decide(
                ACCOUNTS,
                DecisionRequest.of("set_limit", account + "-" + round, account).with("limit", 1000L * round));
        for (int card = 0; card < 2; card++) {
            client.append(
                    ACCOUNTS,
                    Event.withId(round + "-" + card)
                            .with("account", account)
                            .with("card", "card-" + card)
                            .with("amount", card == 0 ? 10 : 5)
                            .withTime(System.currentTimeMillis())
                            .withDecision("spend"));
        }
    }

    private static DecisionRequest createRefund(String idempotencyKey, int cardNumber, long amount) {
        return DecisionRequest.of("refund", idempotencyKey, "card-" + cardNumber)
                .withEventId("charge")
                .with("amount", amount);
    }

    private StoredRecords getRecords(int nodeId) {
        return new StoredRecords(directory.resolve("data-%s/state".formatted(nodeId)));
    }
}
