package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the client checks its acknowledged offset, and what its writes do meanwhile. */
class RollbackDetectionTest extends FakeClusterFixture {
    private static final long ACKNOWLEDGED_OFFSET = 41;

    private final BlockingQueue<FakeRequest> checks = new LinkedBlockingQueue<>();
    private final BlockingQueue<FakeRequest> reports = new LinkedBlockingQueue<>();

    @BeforeEach
    void acknowledgeWrite() {
        cluster.featureLevel = Feature.POSITION_CHECKS.getLevel();
        replaceClient(cluster.createBuilder());
        answerStatusRequests(request -> {
            if (request.type() == FrameType.READ_POSITION) {
                checks.add(request);
            } else if (request.type() == FrameType.REPORT_LOST_POSITION) {
                reports.add(request);
            } else {
                request.answerAppend(ACKNOWLEDGED_OFFSET);
            }
        });
        startAppend().join();
    }

    @Test
    void checksNothingAfterTheFailureOfOneNode() {
        cluster.getNode(3).close();

        IntStream.range(0, 100).forEach(index -> startAppend().join());

        assertThat(checks).isEmpty();
    }

    @Test
    void holdsWritesUntilALostOffsetIsReportedOrTheReportIsForbidden() throws InterruptedException {
        cluster.getNode(2).close();
        cluster.getNode(3).close();
        FakeRequest check = checks.take();
        assertThat(check.body()).endsWith((byte) ACKNOWLEDGED_OFFSET);
        assertFailure(startShortAppend(), ErrorCode.NO_QUORUM, "must first confirm");
        CompletableFuture<AppendResult> append = startAppend();

        check.answerRead(answer -> answer.writeEnum(PositionStatus.LOST));
        FakeRequest report = reports.take();
        assertThat(append).isNotDone();
        report.refuse(ErrorCode.FORBIDDEN);

        assertThat(append.join().position().offset()).isEqualTo(ACKNOWLEDGED_OFFSET);
    }

    @Test
    void closesWithoutWaitingForACheck() throws InterruptedException {
        cluster.getNode(2).close();
        cluster.getNode(3).close();
        checks.take();

        long startNanos = MonotonicClock.nanoTime();
        client.close(Duration.ofMinutes(1));
        assertThat(Duration.ofNanos(MonotonicClock.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(5));
    }
}
