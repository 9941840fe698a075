package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A short run of the fault suite. Without a zone lab it has no network faults. */
@Tag("extended")
class FaultSuiteTest {
    @TempDir
    Path directory;

    @Test
    void answersCorrectlyAndRecoversUnderSeededFaults() {
        JsonNode report = runFaultTest("--seed 1 --rate 1000 --duration 20s --warmup 0s --set ramp_up=2s"
                        + " --set connection_count=9 --shards 1")
                .getJson();
        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(report.at("/faults")).isNotEmpty();
        assertThat(report.at("/load/verification/event_count").asLong()).isPositive();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void keepsResultsOfOperationsExactThroughKillsAndAcceptedDataLoss() {
        JsonNode report = runFaultTest("--seed 1 --rate 500 --duration 10s --warmup 0s --set ramp_up=2s"
                        + " --set connection_count=9 --shards 1 --nodes 6 --loopback"
                        + " --faults kill,lost-backfill --operations schema-backfill,restore,drain-node")
                .getJson();
        assertThat(report.at("/passed").asBoolean())
                .as("%s", report.at("/failure"))
                .isTrue();
        assertThat(report.at("/count_by_fault/lost-backfill").asLong()).isOne();
        assertThat(report.at("/faults").findValuesAsString("name"))
                .contains("schema-backfill", "restore", "drain-node");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void listsTheFaultsWhenOneIsUnknown() {
        assertThat(runFaultTest("--faults kill,flood").getError()).contains("'flood'", "torn-tail");
    }

    private CommandResult runFaultTest(String options) {
        return runCommand("fault-test --json " + options, "--data-directory", directory);
    }
}
