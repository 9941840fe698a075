package com.nivaro.velocity.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PeerRunTest {
    enum Behavior {
        CORRECT,
        LOSES_ANSWERS,
        COUNTS_RETRIES,
        LOSES_UPDATES,
        OMITS_OWN_AMOUNT
    }

    private static final class InMemoryPeer implements PeerClient {
        private final Behavior behavior;
        private final Set<UUID> ids = new HashSet<>();
        private final Map<Long, Totals> totalsByCard = new HashMap<>();
        private int requestCount;

        InMemoryPeer(Behavior behavior) {
            this.behavior = behavior;
        }

        @Override
        public synchronized CompletionStage<Totals> authorizeCharge(Charge charge) {
            boolean isFaulty = ++requestCount % 10 == 0;
            Totals previous = totalsByCard.getOrDefault(charge.card(), new Totals(0, 0));
            Totals totals = ids.add(charge.id()) || behavior == Behavior.COUNTS_RETRIES
                    ? new Totals(previous.count() + 1, previous.spend() + charge.amount())
                    : previous;
            totalsByCard.put(charge.card(), isFaulty && behavior == Behavior.LOSES_UPDATES ? previous : totals);
            if (isFaulty && behavior == Behavior.LOSES_ANSWERS) {
                return CompletableFuture.failedFuture(new IllegalStateException("the connection was closed"));
            }
            return CompletableFuture.completedFuture(
                    behavior == Behavior.OMITS_OWN_AMOUNT ? new Totals(totals.count(), previous.spend()) : totals);
        }
    }

    @ParameterizedTest
    @EnumSource
    void reportsWrongAnswersOnlyForAPeerThatGivesThem(Behavior behavior) {
        Workload workload = Workload.load(
                null,
                Map.of(
                        "rate",
                        "2000",
                        "ramp_up",
                        "0s",
                        "warmup",
                        "0s",
                        "duration",
                        "300ms",
                        "card_count",
                        "20",
                        "retry_share",
                        "0.2",
                        "timeout",
                        "1m"));
        PeerClient peer = new InMemoryPeer(behavior);
        var zones = Stream.of("a", "b", "c")
                .map(zone -> new PeerRun.Zone(zone, peer, Thread::new))
                .toList();

        PeerRun.Report report =
                new PeerRun(workload, zones, new PrintStream(OutputStream.nullOutputStream())).awaitReport();

        assertThat(report.checkedAnswerCount()).isGreaterThan(400);
        if (behavior == Behavior.CORRECT || behavior == Behavior.LOSES_ANSWERS) {
            assertThat(report.wrongAnswerCount()).isZero();
        } else {
            assertThat(report.wrongAnswerCount()).isPositive();
        }
    }
}
