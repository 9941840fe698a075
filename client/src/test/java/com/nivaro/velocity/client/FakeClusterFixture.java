package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test its own {@link FakeCluster} and a connected client. */
@ExtendWith(VirtualClock.class)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class FakeClusterFixture {
    static final String STREAM = FakeCluster.STREAM;
    static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

    final FakeCluster cluster = new FakeCluster();
    VelocityClient client;

    @BeforeEach
    void connectClient() {
        client = cluster.connectClient(cluster.createBuilder());
    }

    @AfterEach
    void closeCluster() {
        client.close(Duration.ZERO);
        cluster.close();
    }

    void replaceClient(VelocityClientBuilder builder) {
        client.close(Duration.ZERO);
        client = cluster.connectClient(builder);
    }

    CompletableFuture<AppendResult> startAppend() {
        return client.appendAsync(STREAM, FakeCluster.createEvent());
    }

    CompletableFuture<AppendResult> startShortAppend() {
        return client.appendAsync(STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT));
    }

    /** Answers each status request without replicas or counters, and passes every other request to {@code handler}. */
    void answerStatusRequests(Consumer<FakeRequest> handler) {
        cluster.handler = request -> {
            if (request.type() == FrameType.STATUS) {
                request.answerStatus(NodeAddress.NO_NODE);
            } else {
                handler.accept(request);
            }
        };
    }

    String findCard(int partition) {
        return IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(key -> cluster.layout.findPartition(key) == partition)
                .findFirst()
                .orElseThrow();
    }

    static void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode, String... expectedTexts) {
        VelocityException failure = FakeCluster.getFailure(future);
        assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode);
        assertThat(expectedTexts).allSatisfy(text -> assertThat(failure).hasMessageContaining(text));
    }
}
