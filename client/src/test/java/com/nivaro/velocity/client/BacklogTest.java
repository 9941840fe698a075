package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner, node 1, stops reading requests. It keeps sending frames, as a shard that works through a backlog does. */
class BacklogTest extends FakeClusterFixture {
    private final ScheduledExecutorService announcer = Executors.newSingleThreadScheduledExecutor();
    private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    private final AtomicInteger executedCount = new AtomicInteger();

    @BeforeEach
    void stallOwner() throws InterruptedException {
        cluster.getNode(3).redirectsWrites = true;
        cluster.handler = request -> {
            resumption.join();
            request.answerAppend(executedCount.incrementAndGet());
        };
        announcer.scheduleWithFixedDelay(cluster.getNode(1)::announceLayout, 0, 10, TimeUnit.MILLISECONDS);
        assertFailure(startShortAppend(), ErrorCode.OUTCOME_UNKNOWN);
        Thread.sleep(50);
    }

    @AfterEach
    void stopAnnouncer() {
        resumption.complete(true);
        announcer.shutdownNow();
    }

    @Test
    void addsNoRetryToTheBacklogAndSendsTheWaitingRequestOnceItIsRead() {
        assertFailure(startShortAppend(), ErrorCode.NO_QUORUM);
        CompletableFuture<AppendResult> waiting = startAppend();

        resumption.complete(true);

        assertThat(waiting.join().position().offset()).isEqualTo(2);
    }

    @Test
    void sendsRequestsOnTheSocketThatReplacesOneWithABacklog() {
        cluster.handler = request -> request.answerAppend(7);
        cluster.getNode(1).closeSockets();

        assertThat(startAppend().join().position().offset()).isEqualTo(7);
    }
}
