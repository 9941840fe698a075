package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.examples.FeatureScorer;
import com.nivaro.velocity.examples.FeatureScorer.Charge;
import com.nivaro.velocity.examples.FeatureScorer.Score;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of {@code docs/develop/scorer.md} against real nodes. */
@Tag("extended")
class FeatureScorerTest {
    @TempDir
    static Path clusterDirectory;

    private static LocalCluster cluster;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster() {
        runCommand("cluster start --shards 1 --schema ../examples/scorer.yaml", clusterDirectory)
                .getOutput();
        cluster = new LocalCluster(clusterDirectory);
        client = cluster.connectClient(Duration.ofSeconds(60));
    }

    @AfterAll
    static void deleteCluster() {
        client.close();
        cluster.deleteCluster();
    }

    @Test
    void javaScorerComparesAChargeWithTheEarlierApprovedOnes() {
        FeatureScorer scorer = new FeatureScorer(client);
        for (int index = 0; index < 5; index++) {
            assertThat(scorer.scoreCharge(createCharge("java", "e" + index, 1000 + index, "US"))
                            .riskSignals())
                    .isEmpty();
        }

        Charge overLimit = createCharge("java", "large", 200_000, "NG");
        Score first = scorer.scoreCharge(overLimit);
        Score secondAttempt = scorer.scoreCharge(createCharge("java", "small", 1000, "NG"));

        assertThat(first.declineReason()).isEqualTo("card_limit_exceeded");
        assertThat(first.riskSignals()).containsExactly("unusual_amount", "impossible_travel");
        assertThat(secondAttempt.declineReason()).isNull();
        assertThat(secondAttempt.riskSignals()).containsExactly("impossible_travel");
        assertThat(scorer.scoreCharge(overLimit).riskSignals()).as("a retry").isEqualTo(first.riskSignals());
    }

    @Test
    void javaScorerHoldsNothingWhicheverOfAChargeAndItsReversalIsFirst() {
        FeatureScorer scorer = new FeatureScorer(client);
        Charge early = createCharge("reversed", "early", 100_000, "US");
        Charge late = createCharge("reversed", "late", 100_000, "US");

        scorer.scoreCharge(early);
        scorer.reverseCharge(early);
        scorer.reverseCharge(late);

        assertThatThrownBy(() -> scorer.scoreCharge(late)).hasMessageContaining("reverse");
        assertThat(scorer.scoreCharge(createCharge("reversed", "next", 100_000, "US"))
                        .declineReason())
                .isNull();
    }

    @Test
    void pythonScorerMovesOnFromANodeThatIsDown() {
        cluster.stopNode(1);
        try {
            String addresses = cluster.getNodes().stream()
                    .map(node -> node.httpUrl().replace("http://", ""))
                    .collect(Collectors.joining(","));

            List<String> lines = Programs.runProgram("python3", "../examples/feature_scorer.py", addresses)
                    .lines()
                    .toList();

            assertThat(lines).hasSize(7);
            assertThat(lines.subList(0, 5)).allMatch(line -> line.contains("decline_reason=None, risk_signals=[]"));
            assertThat(lines.get(5))
                    .contains("decline_reason=None, risk_signals=['unusual_amount', 'impossible_travel']");
            assertThat(lines.get(6)).contains("decline_reason='card_limit_exceeded'");
        } finally {
            cluster.startNode(1);
            cluster.waitUntilServing();
        }
    }

    @Test
    void commandLinePrintsTheSet() {
        String output = runCommand(
                        "append transactions --id e1 --features scorer --features-timeout 10s --time "
                                + System.currentTimeMillis()
                                + " account=cli card=4111 merchant=cli amount=5 country=US channel=pos",
                        clusterDirectory)
                .getOutput();

        assertThat(output).contains("features:", "card_merchant:", "last_approved_country: null", "missing:\n- device");
    }

    private static Charge createCharge(String account, String id, long amountCents, String country) {
        return new Charge(id, System.currentTimeMillis(), account, "4111", "grocer", amountCents, country, null);
    }
}
