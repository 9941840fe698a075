package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("extended")
class BenchmarkCommandTest {
    @TempDir
    Path directory;

    private JsonNode runBenchmark(String options) throws IOException {
        Path jsonFile = directory.resolve("result.json");
        runCommand(
                        "benchmark --loopback --shards 1 --cpus-per-node 0 --warmup 0s --set ramp_up=1s --set connection_count=9 "
                                + options + " --json " + jsonFile,
                        "--data-directory",
                        directory)
                .getOutput();
        return new JsonMapper().readTree(Files.readString(jsonFile));
    }

    @Test
    void measuresAStallOfAllDisksAndAKillApartFromTheNodesReturn() throws IOException {
        JsonNode result = runBenchmark("--rate 500 --faults disk-stall=700ms,kill --fault-count 1");

        JsonNode kinds = result.at("/faults/kinds");
        assertThat(kinds.findValuesAsString("name")).containsExactly("disk-stall=700ms", "kill", "kill return");
        // An answer that is delayed by the scheduler can still arrive early in the stall.
        assertThat(kinds.at("/0/max_gap_ms").asDouble()).isGreaterThan(400);
        assertThat(kinds.at("/0/max_late_count").asLong()).isGreaterThan(200);
        assertThat(kinds.at("/1/election_count").asLong()).isPositive();
        assertThat(result.at("/resources/cpu_micros").asDouble()).isPositive();
        assertThat(result.at("/load/violation_count").asLong()).isZero();
    }
}
