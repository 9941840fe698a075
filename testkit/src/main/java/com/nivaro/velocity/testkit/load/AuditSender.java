package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.ViolationKind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Sends requests outside the measured traffic, in a closed loop. Thread-safe. */
final class AuditSender {
    private static final int MAX_IN_FLIGHT = 4096;
    /** Consecutive requests use one client, so that its I/O thread wakes up and writes less often. */
    private static final int REQUESTS_PER_CLIENT = 64;

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final RunContext context;
    private final ClientPool clients;
    private volatile boolean isAbandoned;

    AuditSender(RunContext context, ClientPool clients) {
        this.context = context;
        this.clients = clients;
    }

    /** Returns whether a request has failed for good. Later requests depend on the earlier ones, and are skipped. */
    boolean isAbandoned() {
        return isAbandoned;
    }

    /**
     * Sends one request per item, rotating over the zones, and waits until each has a definite result. Abandons the audit
     * if none of them gets one for {@code audit_timeout}.
     */
    void sendAll(IntStream items, IntFunction<Request<?>> requestFactory) throws InterruptedException {
        new Batch(/* retriesFailures= */ true).sendRequests(items, requestFactory, AuditSender::selectClient);
    }

    /** As {@link #sendAll}, but makes one call per item, whose failure does not abandon the audit. */
    void sendAllOnce(IntStream items, IntFunction<Request<?>> requestFactory) throws InterruptedException {
        new Batch(/* retriesFailures= */ false).sendRequests(items, requestFactory, AuditSender::selectClient);
    }

    /** As {@link #sendAll}, but through the clients whose I/O threads share the CPU of one sender. */
    void sendAllFromSender(int senderIndex, IntStream items, IntFunction<Request<?>> requestFactory)
            throws InterruptedException {
        int ownClientCount = Math.ceilDiv(clients.getClientCount() - senderIndex, clients.getSenderCount());
        new Batch(/* retriesFailures= */ true)
                .sendRequests(
                        items,
                        requestFactory,
                        index -> senderIndex + index / REQUESTS_PER_CLIENT % ownClientCount * clients.getSenderCount());
    }

    /** The first requests rotate one by one, so that a few of them come from every zone too. */
    private static int selectClient(int requestIndex) {
        return requestIndex < MAX_IN_FLIGHT ? requestIndex : requestIndex / REQUESTS_PER_CLIENT;
    }

    private final class Batch {
        private final boolean retriesFailures;
        private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
        private volatile long lastResultNanos = context.clock().getNanos();

        Batch(boolean retriesFailures) {
            this.retriesFailures = retriesFailures;
        }

        void sendRequests(IntStream items, IntFunction<Request<?>> requestFactory, IntUnaryOperator clientSelector)
                throws InterruptedException {
            int requestCount = 0;
            for (var iterator = items.iterator(); iterator.hasNext() && !isAbandoned; requestCount++) {
                if (requestCount % REQUESTS_PER_CLIENT == 0) {
                    permits.acquire(REQUESTS_PER_CLIENT);
                }
                sendRequest(requestFactory.apply(iterator.nextInt()), clientSelector.applyAsInt(requestCount));
            }
            permits.acquire(MAX_IN_FLIGHT - Math.floorMod(-requestCount, REQUESTS_PER_CLIENT));
        }

        private <R> void sendRequest(Request<R> request, int clientIndex) {
            long sentNanos = context.clock().getNanos();
            request.sendAttempt(clients.getClient(clientIndex)).handle((answer, failure) -> {
                long receivedNanos = context.clock().getNanos();
                ErrorCode code = request.recordResult(answer, failure, sentNanos, receivedNanos);
                if (code == null || (!code.isRetryable() && request.isExpectedError(code))) {
                    lastResultNanos = receivedNanos;
                } else if (retriesFailures && canRetry(code, receivedNanos)) {
                    RETRY_EXECUTOR.execute(() -> sendRequest(request, clientIndex + 1));
                    return null;
                } else if (retriesFailures) {
                    abandonAudit(request, code);
                }
                permits.release();
                return null;
            });
        }

        private boolean canRetry(ErrorCode code, long nowNanos) {
            return code.isRetryable()
                    && !isAbandoned
                    && nowNanos - lastResultNanos
                            < context.workload().auditTimeout().toNanos();
        }
    }

    private synchronized void abandonAudit(Request<?> request, ErrorCode code) {
        if (!isAbandoned) {
            isAbandoned = true;
            context.history()
                    .getViolations()
                    .add(
                            ViolationKind.UNVERIFIED,
                            () -> "the final audit stopped, because %s kept failing with %s"
                                    .formatted(request.describeRequest(), code.getExternalName()));
        }
    }
}
