package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.InvariantViolation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RandomFaultsTest {
    private static final int SEED_COUNT = 100;
    private static final int MOVE_SEED_COUNT = 40;
    private static final int SCHEMA_SEED_COUNT = 12;
    private static final int PURGE_SEED_COUNT = 6;

    @Test
    void keepsEveryInvariantAndReachesTheRecoveryPaths() {
        assertThat(runSeeds(SEED_COUNT, false, false))
                .contains(
                        "checkpoint_transfers",
                        "delayed_feature_levels",
                        "erased_cards",
                        "history_queries",
                        "reused_files",
                        "log_reads",
                        "restored_disks",
                        "wiped_disks",
                        "suspensions",
                        "disks_restored_after_shutdown",
                        "repaired_checkpoints",
                        "store_transfers",
                        "store_maintenance_steps",
                        "crashed_store_checkpoints",
                        "old_and_wiped_disks",
                        "two_old_disks",
                        "confirmed_disks",
                        "returns_to_previous_machine",
                        "wiped_replica_sets",
                        "account_outcome_recent_limit",
                        "account_outcome_card_limit",
                        "account_outcome_account_limit",
                        "account_outcome_card_blocked",
                        "account_outcome_event_not_found",
                        "accepted_data_losses");
    }

    @Test
    void keepsEveryInvariantWhileReplicasMove() {
        assertThat(runSeeds(MOVE_SEED_COUNT, true, false))
                .contains(
                        "changed_targets",
                        "completed_moves",
                        "deleted_replicas",
                        "destroyed_nodes",
                        "same_zone_transfers");
    }

    @Test
    void keepsEveryInvariantWhileTheSchemaChanges() {
        assertThat(runSeeds(SCHEMA_SEED_COUNT, false, true))
                .contains(
                        "schema_versions",
                        "record_scans",
                        "schema_switches",
                        "schema_cancellations",
                        "schema_rollbacks",
                        "column_rebuilds");
    }

    @Test
    void keepsEveryInvariantWhileErasedKeysArePurged() {
        assertThat(runSeeds(PURGE_SEED_COUNT, false, false, true))
                .contains(
                        "purges",
                        "transfers_of_records",
                        "reused_files",
                        "maintenance_steps_during_listings",
                        "store_reconciliations",
                        "disks_with_searchable_cards",
                        "delayed_feature_levels");
    }

    @Test
    void replaysTheSamePurgesFromTheSameSeed() {
        Simulation.Result first = Simulation.runSeed(1, false, false, false, true, _ -> {});
        assertThat(Simulation.runSeed(1, false, false, false, true, _ -> {}).equals(first))
                .isTrue();
    }

    @Test
    void replaysTheSameHistoryFromTheSameSeed() {
        for (long seed = 1; seed <= 8; seed++) {
            boolean hasMoves = seed > 5;
            Simulation.Result first = Simulation.runSeed(seed, hasMoves, _ -> {});
            assertThat(Simulation.runSeed(seed, hasMoves, _ -> {}).equals(first))
                    .as("seed %s", seed)
                    .isTrue();
        }
    }

    private static Set<String> runSeeds(int seedCount, boolean hasMoves, boolean hasSchemaChanges) {
        return runSeeds(seedCount, hasMoves, hasSchemaChanges, false);
    }

    /** Returns the names of the events that occurred. */
    private static Set<String> runSeeds(int seedCount, boolean hasMoves, boolean hasSchemaChanges, boolean hasPurges) {
        Set<String> eventNames = new HashSet<>();
        for (long seed = 1; seed <= seedCount; seed++) {
            try {
                eventNames.addAll(Simulation.runSeed(seed, hasMoves, hasSchemaChanges, false, hasPurges, _ -> {})
                        .eventCounts()
                        .keySet());
            } catch (InvariantViolation violation) {
                throw new AssertionError(
                        "replay with: simulator/run " + (hasMoves ? "--moves " : "")
                                + (hasSchemaChanges ? "--schema-changes " : "") + (hasPurges ? "--purges " : "") + seed,
                        violation);
            }
        }
        return eventNames;
    }
}
