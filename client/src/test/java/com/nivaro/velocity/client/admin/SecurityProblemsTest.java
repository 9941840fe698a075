package com.nivaro.velocity.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecurityProblemsTest {
    @Test
    void reportsCertificateThirtyDaysBeforeItExpires() {
        assertThat(listProblems(Duration.ofDays(30))).isEmpty();
        assertThat(listProblems(Duration.ofDays(30).minusSeconds(1)))
                .singleElement()
                .asString()
                .contains("node 2", "expires within 30 days");
        assertThat(listProblems(Duration.ofSeconds(-1)))
                .singleElement()
                .asString()
                .contains("has expired");
    }

    private static List<String> listProblems(Duration validity) {
        return SecurityProblems.listProblems(
                2, Map.of(SecurityProblems.CERTIFICATE_REMAINING_SECONDS, validity.toSeconds()));
    }
}
