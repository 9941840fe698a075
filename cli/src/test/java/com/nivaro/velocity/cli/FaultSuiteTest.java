package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.testkit.faults.FaultKind;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Short runs of the fault suite. Without a zone lab they have no network faults. */
@Tag("extended")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FaultSuiteTest {
    private static FaultGroupRuns groupRuns;

    @TempDir
    Path directory;

    @BeforeAll
    static void startGroupRuns(@TempDir Path groupDirectory) {
        groupRuns = new FaultGroupRuns(groupDirectory);
        if (ZoneLab.isRoot()) {
            groupRuns.startInBackground();
        }
    }

    @AfterAll
    static void stopGroupRuns() {
        groupRuns.close();
    }

    /** Comes last, so that its runs overlap with the other tests. */
    @Order(Order.DEFAULT + 1)
    @ParameterizedTest
    @EnumSource
    void injectsEachKindOfFaultWithoutAViolation(FaultKind kind) throws InterruptedException, ExecutionException {
        assumeTrue(ZoneLab.isRoot(), "the zone lab needs root");
        JsonNode report = groupRuns.awaitResult(kind).getJson();
        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(report.at("/count_by_fault/" + kind.getName()).asLong()).isOne();
    }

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
    void failsIfARequestedFaultDoesNotHit() {
        CommandResult result = runFaultTest("--rate 100 --duration 1s --warmup 0s --set ramp_up=1s"
                + " --set connection_count=3 --shards 1 --loopback --faults empty-replica-set");
        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.output()).contains("the requested fault empty-replica-set missed");
    }

    @Test
    void listsTheFaultsWhenOneIsUnknown() {
        assertThat(runFaultTest("--faults kill,flood").getError()).contains("'flood'", "torn-tail");
    }

    private CommandResult runFaultTest(String options) {
        return runCommand("fault-test --json " + options, "--data-directory", directory);
    }
}
