package com.nivaro.velocity.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.change.RollbackText;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.LossCounts;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.ServiceHistory;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.backup.BackupSettings;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the leader of the metadata group records, refuses and compacts. */
class SchemaHistoryTest {
    private static final String TEXT = """
            streams:
              charges:
                retention: 1d
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    total: {function: sum, field: amount, window: lifetime}
                    recent: {function: count, window: 1000s}
            """;
    private static final String LOGINS = "  logins: {fields: {user: string}, primary_key: user}\n";
    private static final String PAYOUTS = LOGINS.replace("logins", "payouts");
    private static final Schema FIRST = Schema.parse(TEXT, "s.yaml");
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeAddress(id, "zone" + id, "host", id))
            .toList();

    private final SchemaCommands commands = new SchemaCommands(FIRST, false);
    private MetadataState state = MetadataState.createInitial(new ClusterLayout(new UUID(1, 2), 2, NODES), TEXT)
            .withSchemas(List.of(FIRST.getSource()));

    @Test
    void namesTheDecisionIdsOfAddedStreamsInAClusterThatBeganAtTheSecondLevel() {
        addVersion(TEXT + LOGINS);
        restoreState(createBackupSettings(), 0);

        Schema latest = addVersion(TEXT + PAYOUTS + LOGINS);

        assertThat(IntStream.range(0, 3).mapToObj(latest::hasNamedDecisionIds)).containsExactly(false, true, true);
    }

    @Test
    void namesTheDecisionIdsOfAnUpgradedClusterFromTheThirdLevel() {
        convertState();
        assertThat(addVersion(TEXT + LOGINS).hasNamedDecisionIds(1)).isFalse();
        finalizeUpgrade(false);
        BackupSettings backup = createBackupSettings();
        assertThat(addVersion(TEXT + PAYOUTS + LOGINS).hasNamedDecisionIds(2)).isTrue();

        restoreState(backup, 0);
        Schema latest = addVersion(TEXT + LOGINS.replace("logins", "deposits") + PAYOUTS + LOGINS);

        assertThat(IntStream.range(1, 4).mapToObj(latest::hasNamedDecisionIds)).containsExactly(false, true, true);
    }

    /** The backup cannot show whether a new stream is a lost one, nor which number or rule that had. */
    @Test
    void refusesEveryNewStreamAfterTheRestoreOfABackupWithNumberedIds() {
        BackupSettings firstLevelBackup = createFirstLevelBackup(0);
        convertState();

        for (BackupSettings backup : List.of(firstLevelBackup, createBackupSettings())) {
            restoreState(backup, 0);
            assertNewStreamsNeedTheOption();
            restoreState(createBackupSettings(), 0);
            assertNewStreamsNeedTheOption();
        }
    }

    @Test
    void refusesEveryNewStreamAfterARestoreByRelease020() {
        state = state.withInitialMembersChecksum(state.layout().getClusterId().hashCode());
        convertState();

        assertNewStreamsNeedTheOption();
    }

    @Test
    void refusesEveryNewStreamAfterALossOfMetadataWithNumberedIds() {
        state = state.withVersion(LossCounts.getFirstNumber(1));
        convertState();

        assertNewStreamsNeedTheOption();
        restoreState(createBackupSettings(), 0);
        assertNewStreamsNeedTheOption();
    }

    @Test
    void keepsTheSpellingOfKeysAfterALossUntilTheOperatorAllowsNewIds() {
        state = state.withSchemas(SchemaSource.markFirstReleaseSuccessor(state.schemas()));
        convertState();
        MetadataState intact = state;
        finalizeUpgrade(false);
        assertThat(DecisionIdRules.hasOldRules(state)).isFalse();

        state = intact.withServiceHistory(
                new ServiceHistory(0, 1, List.of(), intact.serviceHistory().restoreOrigin()));
        finalizeUpgrade(false);
        assertThat(DecisionIdRules.hasOldRules(state)).isTrue();
        finalizeUpgrade(true);
        assertThat(DecisionIdRules.hasOldRules(state)).isFalse();
    }

    /** With the option, the streams get the numbers that they had. Leaves {@code state} unchanged. */
    private void assertNewStreamsNeedTheOption() {
        MetadataState original = state;
        assertThatThrownBy(() -> addVersion(TEXT + PAYOUTS))
                .hasMessageContainingAll("one at a time", "--allow-new-decision-ids");
        finalizeUpgrade(false);
        assertThatThrownBy(() -> addVersion(TEXT + PAYOUTS)).hasMessageContaining("--allow-new-decision-ids");
        assertThat(addVersion(TEXT + LOGINS, SchemaRisk.NEW_DECISION_IDS).hasNamedDecisionIds(1))
                .isFalse();

        finalizeUpgrade(true);
        assertThat(addVersion(TEXT + PAYOUTS + LOGINS).hasNamedDecisionIds(2)).isTrue();
        state = original;
    }

    @Test
    void refusesAFileThatWouldNumberTheStreamsDifferentlyAfterARestore() {
        convertState();
        addVersion(TEXT.replace("streams:\n", "streams:\n" + LOGINS));

        assertThatThrownBy(() -> addVersion(TEXT + PAYOUTS + LOGINS)).hasMessageContaining("[logins] in this order");
        addVersion(TEXT + LOGINS + PAYOUTS);
        assertThatThrownBy(() -> addVersion(TEXT + PAYOUTS + LOGINS)).hasMessageContaining("[logins, payouts]");
    }

    @Test
    void acceptsAnOrderFromTheFirstLevelUntilAStreamIsAdded() {
        addFirstLevelVersion(TEXT + LOGINS);
        addFirstLevelVersion(TEXT + PAYOUTS + LOGINS);
        convertState();
        String text = TEXT.replace("retention: 1d", "retention: 2d") + PAYOUTS + LOGINS;

        assertThat(addVersion(text).getVersion()).isEqualTo(4);
        assertThatThrownBy(() -> addVersion(text + LOGINS.replace("logins", "deposits")))
                .hasMessageContaining("[logins, payouts]");
    }

    @Test
    void rollsBackToAVersionWithAnOrderFromTheFirstLevel() {
        String earlierText = TEXT + PAYOUTS + LOGINS;
        addFirstLevelVersion(TEXT + LOGINS);
        assertThat(RollbackText.createText(earlierText, _ -> earlierText, addFirstLevelVersion(earlierText)))
                .isEqualTo(earlierText);
        convertState();

        for (String newStream : List.of("", LOGINS.replace("logins", "deposits"))) {
            String latestText = TEXT.replace("recent:", "renamed:") + LOGINS + PAYOUTS + newStream;
            String text = RollbackText.createText(earlierText, _ -> latestText, addVersion(latestText));

            assertThat(addVersion(text).getSource().text())
                    .containsSubsequence("charges:", "recent:", "logins:", "payouts:");
        }
    }

    @Test
    void limitsNoValuesForASecondaryKeyThatIsAddedAfterARestore() {
        restoreState(createBackupSettings(), 0);

        assertNewSecondaryKeysLimitNoValues();
    }

    @Test
    void limitsNoValuesForASecondaryKeyThatIsAddedAfterALossOfMetadata() {
        MetadataState recovered = state.withVersion(LossCounts.getFirstNumber(1));

        for (FeatureLevels levels : List.of(recovered.featureLevels(), FeatureLevels.createFinalized(2))) {
            state = recovered.withFeatureLevels(levels);
            assertNewSecondaryKeysLimitNoValues();
        }
    }

    private void assertNewSecondaryKeysLimitNoValues() {
        String key = "{visits: {function: count, window: 1h}}";
        String device = "device: {type: string, optional: true}";

        Schema latest = addVersion(TEXT.replace("amount: int", "amount: int, " + device) + "      device: " + key
                + "\n  logins: {fields: {user: string, %s}, primary_key: user, aggregates: {device: %s}}\n"
                        .formatted(device, key));

        assertThat(latest.getDeclaredStreams())
                .flatMap(StreamDefinition::keys)
                .map(KeyDefinition::limitsValues)
                .containsExactly(true, false, true, false);
    }

    @Test
    void refusesANewSensitivePrimaryKeyAfterARestoreWithAnotherSecret() {
        String text = TEXT + LOGINS.replace("user: string", "user: {type: string, sensitive: true}");
        var command = new MetadataCommand.ApplySchema(1, "s.yaml", new SchemaSource(text, false), Set.of());
        SchemaCommands withSecret = new SchemaCommands(FIRST, true);
        BackupSettings settings = BackupSettings.fromMetadata(7, state);

        restoreState(settings, 8);
        assertThatThrownBy(() -> withSecret.addVersion(state, command)).hasMessageContaining("another secret_file");

        restoreState(settings, 7);
        assertThat(FIRST.resolveHistory(withSecret.addVersion(state, command).schemas())
                        .hasNamedDecisionIds(1))
                .isTrue();
    }

    /** The decision id of a guarded append is derived from the hash of its sensitive primary key. */
    @Test
    void refusesALostSensitiveStreamAlsoAfterABackupAndItsRestore() {
        var source =
                new SchemaSource(TEXT + LOGINS.replace("user: string", "user: {type: string, sensitive: true}"), false);
        var command = new MetadataCommand.ApplySchema(1, "s.yaml", source);
        var confirmed = new MetadataCommand.ApplySchema(1, "s.yaml", source, Set.of(SchemaRisk.NEW_DECISION_IDS));
        SchemaCommands withSecret = new SchemaCommands(FIRST, true);
        BackupSettings settings = createFirstLevelBackup(7);

        for (RestoreOrigin origin : List.of(settings.createOrigin(7, true, 1), settings.createOrigin(8, false, 1))) {
            String cause = origin.hasOtherSecret() ? "another secret_file" : "a backup of release 0.1.0";
            state = state.withServiceHistory(ServiceHistory.createRestored(2, origin))
                    .withLastBackup(new LastBackup(5, 6));
            assertThatThrownBy(() -> withSecret.addVersion(state, command)).hasMessageContaining(cause);

            restoreState(createBackupSettings(), 0);
            assertThatThrownBy(() -> withSecret.addVersion(state, command)).hasMessageContaining(cause);
            assertThat(withSecret.addVersion(state, confirmed).schemas()).hasSize(2);
        }
    }

    /** Release 0.1.0 may have added the stream after the time of the surviving disk, with another hash algorithm. */
    @Test
    void refusesALostSensitiveStreamAfterALossOfMetadataInAClusterOfTheFirstRelease() {
        var source =
                new SchemaSource(TEXT + LOGINS.replace("user: string", "user: {type: string, sensitive: true}"), false);
        var command = new MetadataCommand.ApplySchema(1, "s.yaml", source);
        var confirmed = new MetadataCommand.ApplySchema(1, "s.yaml", source, Set.of(SchemaRisk.NEW_DECISION_IDS));
        convertState();
        Schema released = Schema.parseHistory(List.of(new SchemaSource(TEXT, false)));
        SchemaCommands withSecret = new SchemaCommands(released, true);
        state = state.withSchemas(List.of(released.getSource()));
        assertThat(withSecret.addVersion(state, command).schemas()).hasSize(2);

        state = state.withVersion(LossCounts.getFirstNumber(1));
        BackupSettings firstLevelBackup = createFirstLevelBackup(0);
        assertThatThrownBy(() -> withSecret.addVersion(state, command))
                .hasMessageContaining("began before release 0.3.0");

        for (BackupSettings backup : List.of(firstLevelBackup, createBackupSettings())) {
            restoreState(backup, 0);
            assertThatThrownBy(() -> withSecret.addVersion(state, command))
                    .hasMessageContaining("began before release 0.3.0");
            assertThat(withSecret.addVersion(state, confirmed).schemas()).hasSize(2);
        }
    }

    @Test
    void rollsBackBeyondTheServingVersionAfterAPendingOneIsCancelled() {
        String second = TEXT.replace("retention: 1d", "retention: 2d");
        addVersion(second);
        assertThat(addVersion(second.replace("1000s", "2h")).getRollbackVersion())
                .isEqualTo(2);
        assertThat(addVersion(second).getRollbackVersion()).isOne();

        String widened = second.replace("amount: int", "amount: int, shop: {type: string, optional: true}");
        assertThat(addVersion(widened.replace("1000s", "2h")).getRollbackVersion())
                .isEqualTo(4);
        assertThat(addVersion(widened).getRollbackVersion())
                .as("with a field that stays")
                .isOne();
    }

    @Test
    void storesTheRulesOfEachTimeZoneOnce() {
        for (int version = 2; version < 12; version++) {
            String zone = version % 2 == 0 ? "Africa/Casablanca" : "Asia/Gaza";
            String aggregates = IntStream.range(0, 60)
                    .mapToObj(index ->
                            "        day_%s: {function: count, where: 'event.amount > %s', window: day, time_zone: %s}\n"
                                    .formatted(index, index % 30, zone))
                    .collect(Collectors.joining());
            addVersion(TEXT + aggregates, SchemaRisk.values());
        }

        assertThat(state.schemas().getLast().compiled().length).isLessThan(80_000);
    }

    @Test
    void refusesToDeleteOrAddWhatRetentionKeepsABackfillFromRestoring() {
        String edited = TEXT.replace("lifetime", "30d");
        assertThatThrownBy(() -> addVersion(edited))
                .hasMessageContainingAll("charges.card.total", "--allow-aggregate-loss");

        addVersion(edited, SchemaRisk.AGGREGATE_LOSS);
        assertThat(addVersion(TEXT).isPending()).as("cancelling is harmless").isFalse();

        addVersion(edited, SchemaRisk.AGGREGATE_LOSS, SchemaRisk.REFUSALS);
        assertThatThrownBy(() -> addVersion(TEXT, SchemaRisk.AGGREGATE_LOSS))
                .hasMessageContainingAll("can never be complete", "--allow-incomplete-aggregates");
    }

    @Test
    void assumesThatARemovedRetentionHasDeletedEvents() {
        String permanent = TEXT.replace("retention: 1d", "");
        addVersion(permanent);

        assertThatThrownBy(() -> addVersion(permanent.replace("lifetime", "1h")))
                .hasMessageContaining("--allow-aggregate-loss");
    }

    @Test
    void acceptsAFilterWithDoubles() {
        String text = TEXT.replace("1000s", "1000s, where: 'double(event.amount) >= 0'");

        assertThat(addVersion(text).getVersion()).isEqualTo(2);
    }

    @Test
    void switchesOnlyWhenEveryPartitionIsReadyAtTheLatestRevision() {
        long revision = addVersion(TEXT.replace("1000s", "2h")).getRevision();

        assertThat(commands.advanceRevision(state, List.of(reportReady(0, revision), reportReady(0, revision))))
                .isSameAs(state);
        assertThat(commands.advanceRevision(state, List.of(reportReady(0, revision), reportReady(1, revision - 1))))
                .isSameAs(state);
        state = commands.advanceRevision(state, List.of(reportReady(0, revision), reportReady(1, revision)));

        Schema switched = Schema.parseHistory(state.schemas());
        assertThat(switched.isPending()).isFalse();
        assertThat(switched.getVersion()).isEqualTo(2);
    }

    /** Release 0.1.0 accepted 1,000 versions, and 4 MiB of them. */
    @Test
    void keepsTheHistorySmallAndLetsANewPartitionSkipIt() {
        String comment = "# " + "c".repeat(6000) + "\n";
        for (int version = 2; version <= 1200; version++) {
            addVersion(comment + TEXT.replace("1000s", (1000 + version / 10) + "s"), SchemaRisk.REFUSALS);
        }
        ByteWriter writer = new ByteWriter();
        state.write(writer);
        Schema latest = Schema.parseHistory(
                MetadataState.read(new ByteReader(writer.toByteArray())).schemas());

        assertThat(writer.getSize()).isLessThan(600_000);
        assertThat(latest.getSource().compiled().length).isLessThan(6000);
        assertThat(state.schemas().get((int) latest.getRollbackVersion() - 1).text())
                .contains("1119s");
        try (PartitionState partition = new PartitionState(latest, 0, 2, 1, null)) {
            ByteWriter entry = new ByteWriter().writeLong(1);
            partition.writeSchemaCommand(latest, entry);
            partition.applyEntry(1, entry.toByteArray(), 0, null);
            try (PartitionState restored = new PartitionState(
                    FIRST, 0, 2, 1, partition.beginCheckpoint().encodeMetadata())) {
                assertThat(restored.getSchema().getVersion()).isEqualTo(1200);
            }
        }
    }

    @Test
    void encodesTheCompiledFormsAfterWhatAClientOfTheFirstReleaseReads() {
        addVersion(TEXT.replace("1000s", "2h"));
        for (MetadataState expected : List.of(state, state.withLastBackup(new LastBackup(5, 6)))) {
            ByteWriter writer = new ByteWriter();
            expected.write(writer);

            MetadataState decoded = MetadataState.read(new ByteReader(writer.toByteArray()));
            assertThat(decoded.schemas()).isEqualTo(expected.schemas());
            assertThat(decoded.lastBackup()).isEqualTo(expected.lastBackup());
            ByteReader reader = new ByteReader(writer.toByteArray());
            reader.readVarLong();
            reader.readInt();
            ClusterLayout.read(reader);
            assertThat(reader.readCount() + reader.readCount())
                    .as("moves and removed nodes")
                    .isZero();
            assertThat(reader.readList(input -> new SchemaSource(input.readString(), input.readBoolean())))
                    .extracting(SchemaSource::text)
                    .containsExactly(TEXT, TEXT.replace("1000s", "2h"));
        }
    }

    private void finalizeUpgrade(boolean allowsNewDecisionIds) {
        Observations observations = new Observations(0);
        NodeReport report = new NodeReport(
                1,
                List.of(),
                FeatureRange.CURRENT_BUILD,
                new FeatureLevels(2, 3),
                DiskReport.UNLIMITED,
                MemoryReport.UNLIMITED,
                state.version(),
                null);
        NODES.forEach(node -> observations.addReport(node.id(), report));
        var command = new MetadataCommand.FinalizeUpgrade(FeatureRange.THIRD_LEVEL, allowsNewDecisionIds);
        int expectedLevel =
                Math.max(FeatureRange.THIRD_LEVEL, state.featureLevels().activeLevel());
        state = MetadataCommands.evaluateCommand(state, command, observations, () -> commands);
        assertThat(state.featureLevels().activeLevel()).isEqualTo(expectedLevel);
    }

    private void convertState() {
        state = FirstLevelMetadata.convertState(state.withFeatureLevels(FeatureLevels.FIRST));
    }

    /** Adds a version as release 0.2.0 did, which numbers the streams and accepts them in any order. */
    private Schema addFirstLevelVersion(String text) {
        Schema next = FIRST.resolveHistory(state.schemas())
                .parseSuccessor(new SchemaSource(text, true), "s.yaml", new SuccessorRules(false, true));
        state = commands.recoverRevision(state, next.getSource());
        return next;
    }

    private BackupSettings createFirstLevelBackup(long secretFingerprint) {
        return BackupSettings.decode(new ByteWriter()
                .writeByte(2)
                .writeLong(secretFingerprint)
                .writeList(state.schemas(), SchemaSource::write)
                .toByteArray());
    }

    @Test
    void refusesAVersionThatCouldExhaustTheHeapButNoneThatNeedsLess() {
        String deviations = IntStream.range(2, 66)
                .mapToObj(days -> "d%s: {function: stddev, field: amount, window: %sd}".formatted(days, days))
                .collect(Collectors.joining(", "));
        String text =
                TEXT + "  wide: {fields: {user: string, amount: int}, primary_key: user, aggregates: {user: {%s}}}\n";
        SchemaCommands smallHeap = new SchemaCommands(FIRST, false, 1 << 20);
        BiFunction<String, Integer, MetadataState> addOnSmallHeap = (aggregates, baseVersion) -> smallHeap.addVersion(
                state,
                new MetadataCommand.ApplySchema(
                        baseVersion, "s.yaml", new SchemaSource(text.formatted(aggregates), false), Set.of()));

        assertThatThrownBy(() -> addOnSmallHeap.apply(deviations, 1))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.TOO_LARGE))
                .hasMessageContaining("JVM heap on a node with 2 replicas");

        addVersion(text.formatted(deviations));
        assertThat(addOnSmallHeap
                        .apply(deviations.replace("d2:", "renamed:"), 2)
                        .schemas())
                .hasSize(3);
        assertThat(addOnSmallHeap
                        .apply(deviations.substring(deviations.indexOf("d3:")), 2)
                        .schemas())
                .hasSize(3);
    }

    private BackupSettings createBackupSettings() {
        return BackupSettings.fromMetadata(0, state);
    }

    private void restoreState(BackupSettings settings, long secretFingerprint) {
        RestoreOrigin origin = BackupSettings.decode(settings.encode()).createOrigin(secretFingerprint, false, 1);
        ByteWriter writer = new ByteWriter();
        MetadataState.createInitial(state.layout(), TEXT)
                .withSchemas(settings.schemas())
                .withServiceHistory(ServiceHistory.createRestored(2, origin))
                .write(writer);
        state = MetadataState.read(new ByteReader(writer.toByteArray()));
    }

    private Schema addVersion(String text, SchemaRisk... risks) {
        state = commands.addVersion(
                state,
                new MetadataCommand.ApplySchema(
                        state.schemas().size(), "s.yaml", new SchemaSource(text, true), Set.of(risks)));
        return FIRST.resolveHistory(state.schemas());
    }

    private static ReplicaReport reportReady(int partition, long revision) {
        return new ReplicaReport(partition, 0, 0, new SchemaReadiness(revision, true, List.of()), 0);
    }
}
