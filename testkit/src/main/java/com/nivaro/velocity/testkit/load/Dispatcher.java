package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.report.GapTracker;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests and measures each from its intended send time. Thread-safe.
 *
 * @param permitsByClient bound the requests that the generator repeats, which a client does not count between attempts
 */
record Dispatcher(
        Workload workload,
        RunClock clock,
        ClientPool clients,
        List<ZoneMetrics> metricsBySender,
        GapTracker gaps,
        List<Semaphore> permitsByClient) {
    Dispatcher(
            Workload workload, RunClock clock, ClientPool clients, List<ZoneMetrics> metricsBySender, GapTracker gaps) {
        this(
                workload,
                clock,
                clients,
                metricsBySender,
                gaps,
                Stream.generate(() -> new Semaphore(clients.getMaxInFlightPerClient()))
                        .limit(clients.getClientCount())
                        .toList());
    }

    /** Sends through the client that {@link ClientPool#getClient} returns for {@code clientIndex}. */
    <R> void sendRequest(Request<R> request, Series series, int clientIndex, long intendedNanos, long sentNanos) {
        ZoneMetrics metrics = metricsBySender.get(clients.getSenderIndex(clientIndex));
        metrics.recordSend(series, intendedNanos, sentNanos);
        Semaphore permits =
                workload.attemptTimeout().isZero() ? null : permitsByClient.get(clientIndex % permitsByClient.size());
        if (permits == null || permits.tryAcquire()) {
            new MeasuredRequest<>(
                            this, request, series, clients.getClient(clientIndex), metrics, permits, intendedNanos)
                    .sendAttempt(sentNanos);
        } else {
            request.recordFailure(ErrorCode.OVERLOADED);
            metrics.recordError(series, ErrorCode.OVERLOADED, intendedNanos, sentNanos);
        }
    }

    void recordDetails(
            @Nullable Object answer, Series series, ZoneMetrics metrics, long intendedNanos, long receivedNanos) {
        if (answer instanceof AppendResult result) {
            gaps.recordAcknowledgement(result.position().partition(), receivedNanos);
            metrics.recordAcknowledgement(receivedNanos);
            if (result.isDeclined()) {
                metrics.recordDecline(intendedNanos);
            }
        } else if (answer instanceof ReadResult result
                && (series == Series.CARD_BOUNDED_STALE || series == Series.MERCHANT_BOUNDED_STALE)) {
            metrics.getRecorder(series == Series.CARD_BOUNDED_STALE ? Series.CARD_STALENESS : Series.MERCHANT_STALENESS)
                    .recordValue(intendedNanos, TimeUnit.MILLISECONDS.toNanos(result.stalenessMillis()));
        }
    }
}
