package com.nivaro.velocity.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
    @TempDir
    private Path directory;

    @Test
    void prefersOverridesToTheFileAndTheFileToTheDefaults() throws IOException {
        Path file = Files.writeString(directory.resolve("workload.yaml"), "rate: 10\nseed: 7\ntime_ordered_ids: true");
        Workload workload = Workload.load(file, Map.of("rate", "20", "duration", "1.5s"));
        assertThat(workload.rate()).isEqualTo(20);
        assertThat(workload.duration()).isEqualTo(Duration.ofMillis(1500));
        assertThat(workload.seed()).isEqualTo(7);
        assertThat(workload.timeOrderedIds()).isTrue();
        assertThat(workload.cardCount()).isEqualTo(40_000_000);
    }

    @Test
    void readsTheExtraFieldsOfTheFraudRulesWorkload() {
        Workload workload = Workload.load(Path.of("../workloads/fraud-rules.yaml"), Map.of());
        assertThat(ExtraFields.parseFields(workload.extraFields()))
                .containsExactly(new ExtraFields.Field("country", 50), new ExtraFields.Field("device", 30_000_000));
    }

    @ParameterizedTest
    @CsvSource({
        "rate, 0",
        "rate, fast",
        "rate, NaN",
        "duration, 60",
        "card_count, 1.5",
        "retry_share, 2",
        "extra_fields, country",
        "extra_fields, country=0",
        "zone_weights, 1 2",
        "id_format, short",
        "retention, 10s",
        "attempt_timeout, 3s",
        "hot_merchant_count, 0",
        "speed, 1",
        "seed, ''"
    })
    void namesTheInvalidParameter(String name, String value) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Workload.load(null, Map.of(name, value)))
                .withMessageContaining(name);
    }

    @Test
    void namesAMalformedFile() throws IOException {
        Path file = Files.writeString(directory.resolve("workload.yaml"), "rate: [1, 2]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Workload.load(file, Map.of()))
                .withMessageContaining("workload.yaml");
    }
}
