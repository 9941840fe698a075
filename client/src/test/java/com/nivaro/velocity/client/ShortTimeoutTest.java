package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes answer no request, and 40 appends to one partition have just timed out. */
class ShortTimeoutTest extends FakeClusterFixture {
    private Map<ErrorCode, Long> countErrorsOfAppends() {
        List<CompletableFuture<AppendResult>> appends =
                Stream.generate(this::startShortAppend).limit(40).toList();
        return appends.stream()
                .collect(Collectors.groupingBy(
                        append -> FakeCluster.getFailure(append).getCode(), Collectors.counting()));
    }

    @BeforeEach
    void timeOutAppends() {
        cluster.getNode(2).redirectsWrites = false;
        assertThat(countErrorsOfAppends()).isEqualTo(Map.of(ErrorCode.OUTCOME_UNKNOWN, 40L));
    }

    @Test
    void sendsHalfAsManyRetriesAndRefusesTheOthers() {
        assertThat(countErrorsOfAppends()).isEqualTo(Map.of(ErrorCode.OUTCOME_UNKNOWN, 20L, ErrorCode.OVERLOADED, 20L));
        assertThat(cluster.getWaitingRequestCount()).isEqualTo(60);
    }

    @Test
    void limitsNeitherLongTimeoutsNorOtherPartitionsNorReads() {
        cluster.handler = request -> {};
        Stream.generate(this::startShortAppend).limit(20).forEach(append -> {});
        String otherCard = findCard((cluster.layout.findPartition("4000") + 1) % FakeCluster.PARTITION_COUNT);

        CompletableFuture<?> otherPartition = client.appendAsync(
                STREAM,
                FakeCluster.createEvent().with("card", otherCard),
                AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT));
        CompletableFuture<?> read =
                client.readAsync(STREAM, "card", "4000", ReadOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT));
        CompletableFuture<?> longTimeout = client.appendAsync(
                STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT.multipliedBy(3)));

        assertFailure(otherPartition, ErrorCode.OUTCOME_UNKNOWN);
        assertFailure(read, ErrorCode.NO_QUORUM);
        assertFailure(longTimeout, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void limitsNoRequestWithAnotherShortTimeout() {
        cluster.handler = request -> {};
        AppendOptions options = AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT.dividedBy(3));
        List<CompletableFuture<AppendResult>> appends = Stream.generate(
                        () -> client.appendAsync(STREAM, FakeCluster.createEvent(), options))
                .limit(40)
                .toList();

        appends.forEach(append -> assertFailure(append, ErrorCode.OUTCOME_UNKNOWN));
    }
}
