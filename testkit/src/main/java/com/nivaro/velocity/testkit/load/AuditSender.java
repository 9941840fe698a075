package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.ViolationKind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends the requests of an audit, and retries each until it has a definite result. */
final class AuditSender {
    private static final int MAX_IN_FLIGHT = 4096;
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final RunContext context;
    private final ClientPool clients;
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
    private volatile boolean isAbandoned;

    AuditSender(RunContext context, ClientPool clients) {
        this.context = context;
        this.clients = clients;
    }

    /** Returns whether a request has failed for good. Later requests depend on the earlier ones, and are skipped. */
    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Sends one request per item, rotating over the zones, and waits until each has a definite result. */
    void sendAll(IntStream items, IntFunction<Request<?>> requestFactory) throws InterruptedException {
        int requestCount = 0;
        for (var iterator = items.iterator(); iterator.hasNext() && !isAbandoned; requestCount++) {
            Request<?> request = requestFactory.apply(iterator.nextInt());
            permits.acquire();
            long deadlineNanos = context.clock().getNanos()
                    + context.workload().auditTimeout().toNanos();
            sendUntilDefinite(request, requestCount, deadlineNanos);
        }
        permits.acquire(MAX_IN_FLIGHT);
        permits.release(MAX_IN_FLIGHT);
    }

    private <R> void sendUntilDefinite(Request<R> request, int clientIndex, long deadlineNanos) {
        long sentNanos = context.clock().getNanos();
        request.sendAttempt(clients.getClient(clientIndex)).handle((answer, failure) -> {
            long receivedNanos = context.clock().getNanos();
            ErrorCode code = request.recordResult(answer, failure, sentNanos, receivedNanos);
            if (code != null && code.isRetryable() && receivedNanos < deadlineNanos && !isAbandoned) {
                RETRY_EXECUTOR.execute(() -> sendUntilDefinite(request, clientIndex + 1, deadlineNanos));
                return null;
            }
            if (code != null && (code.isRetryable() || !request.isExpectedError(code))) {
                abandonAudit(request, code);
            }
            permits.release();
            return null;
        });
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
