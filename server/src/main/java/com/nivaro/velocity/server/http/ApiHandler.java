package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.ClockLabels;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FeatureRequest;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import com.nivaro.velocity.server.network.CallerClocks;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.threads.ProcessPauses;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Translates complete HTTP requests into calls of the client. Thread-safe. */
final class ApiHandler {
    static final long DEFAULT_TIMEOUT_MILLIS = 2_000;
    private static final long STATUS_TIMEOUT_MILLIS = 1_000;
    private static final long MIN_TIMEOUT_NANOS = 1_000_000;
    private static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

    /** A response with status 405, which needs an {@code Allow} header. */
    record MethodNotAllowed(Problem problem, String allowedMethods) {}

    private final VelocityClient client;
    private final RequestRouter router;
    private final RouteAccess access;
    private final HttpMetrics metrics;
    private final Readiness readiness;
    private final CallerClocks callerClocks;
    private final FeedCallLimiter feedCalls =
            new FeedCallLimiter(Runtime.getRuntime().maxMemory());

    /** Their pages queue ahead of all callers' answers in the client, so few run at once whatever the heap. */
    private final FeedCallLimiter listings = new FeedCallLimiter(0);

    ApiHandler(
            VelocityClient client,
            RouteAccess access,
            HttpMetrics metrics,
            Readiness readiness,
            CallerClocks callerClocks) {
        this.callerClocks = callerClocks;
        this.metrics = metrics;
        this.client = client;
        router = new RequestRouter(client);
        this.access = access;
        this.readiness = readiness;
    }

    /** Returns the response for a request whose body need not be read, or null if its credential is valid. */
    @Nullable
    Problem findCredentialProblem(HttpRequest request, @Nullable SocketAddress address) {
        try {
            access.authenticateCaller(request, address, null);
            return null;
        } catch (VelocityException refusal) {
            return Problem.fromFailure(refusal);
        }
    }

    /** Returns a future of {@link MethodNotAllowed} or of a value that {@link ResultJson} renders. Never throws. */
    CompletableFuture<?> handleRequest(
            HttpRequest request, long headNanos, ByteWriter body, Channel channel, ResultCharge charge) {
        try {
            RequestTarget target = RequestTarget.parse(request.uri());
            Route route = Route.find(request.method(), target.segments());
            Caller caller = access.authorizeRequest(request, channel.remoteAddress(), route, target.segments());
            if (route == null) {
                throw new VelocityException(ErrorCode.NOT_FOUND, "no route matches the path");
            }
            if (!route.allowsMethod(request.method())) {
                String allowedMethods = route.getAllowedMethods();
                return CompletableFuture.completedFuture(new MethodNotAllowed(
                        Problem.createMethodNotAllowed(request.method(), allowedMethods), allowedMethods));
            }
            target.requireKnownParameters(route.getParameterNames());
            long startNanos = MonotonicClock.nanoTime();
            // A difference is a problem in the status, which a request without a credential must not cause.
            ClockCheck clock = RouteAccess.getAccess(route) == Access.PUBLIC
                    ? ClockCheck.UNCHECKED
                    : ClockCheck.readHeader(request.headers(), target, headNanos, callerClocks);
            Token minPosition = route.isWrite() ? target.findMinPosition() : null;
            CompletableFuture<?> call = minPosition != null
                    ? checkMinPosition(minPosition, target, caller)
                            .thenComposeAsync(
                                    _ -> callRoute(
                                            route, target, request.headers(), body, channel, caller, charge, clock),
                                    channel.eventLoop())
                    : callRoute(route, target, request.headers(), body, channel, caller, charge, clock);
            metrics.timeCall(route, startNanos, call);
            return call;
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    boolean isStopping() {
        return readiness.isStopping();
    }

    void countResponse(Object result) {
        metrics.countResponse(result);
    }

    /** Only a caller that may decide can stop decisions with a lost token. */
    private CompletableFuture<Boolean> checkMinPosition(Token minPosition, RequestTarget target, Caller caller) {
        return router.requireKeptOffsets(
                minPosition,
                caller.principal()
                                .isAllowed(
                                        Access.DECIDE_ON_STREAM,
                                        target.segments().get(3))
                        ? partition -> access.recordLossReport(caller, partition)
                        : null,
                MonotonicClock.nanoTime()
                        + target.getTimeout(DEFAULT_TIMEOUT_MILLIS).toNanos());
    }

    private CompletableFuture<?> callRoute(
            Route route,
            RequestTarget target,
            HttpHeaders headers,
            ByteWriter body,
            Channel channel,
            Caller caller,
            ResultCharge charge,
            ClockCheck clock) {
        List<String> path = target.segments();
        return switch (route) {
            case APPEND ->
                append(
                        path.get(3),
                        StrictJsonReader.parseBody(body, RequestBodies::readAppend),
                        getAppendOptions(target, 0, channel),
                        caller,
                        charge,
                        HttpConnection.UNCOUNTED_BYTES,
                        clock);
            case APPEND_BATCH -> appendBatch(path.get(3), target, body, channel, caller, charge, clock);
            case READ_KEY ->
                clock.labelAnswer(
                        client.readAsync(path.get(3), path.get(5), path.get(6), getReadOptions(target, clock)));
            case READ_KEYS -> readKeys(path.get(3), target, body, charge, clock);
            case READ_EVENT ->
                clock.labelAnswer(client.readEventAsync(
                                path.get(3), path.get(5), path.get(6), path.get(8), getReadOptions(target, clock)))
                        .thenApply(result -> result.event() == null ? Problem.createMissingEvent(result) : result);
            case READ_STATE ->
                clock.labelAnswer(
                        client.readStateAsync(path.get(3), path.get(5), path.get(6), getReadOptions(target, clock)));
            case LIST_EVENTS -> listEvents(path.get(3), target, body, caller, charge, clock);
            case ERASE ->
                client.eraseAndDescribeAsync(
                                path.get(3),
                                StrictJsonReader.parseBody(body, RequestBodies::readErasedKey),
                                ProcessPauses.shortenTimeout(target.getTimeout(DEFAULT_TIMEOUT_MILLIS), channel))
                        .thenApply(ResultJson::describeErasure);
            case DECIDE -> decide(path.get(3), path.get(5), target, headers, body, channel, clock);
            case FIND_OUTCOME ->
                client.findOutcomeAsync(path.get(3), path.get(5), path.get(7), getReadOptions(target, clock))
                        .thenApply(outcome -> outcome.orElseThrow(() -> new VelocityException(
                                ErrorCode.NOT_FOUND, "the decision has no outcome for this idempotency key")));
            case READ_OUTCOMES -> readOutcomes(path.get(3), target, caller, clock);
            case STATUS -> client.getStatusAsync(target.getTimeout(STATUS_TIMEOUT_MILLIS));
            case METRICS -> metrics.scrapeAsync();
            case LIST_STREAMS ->
                client.refreshSchemaAsync(target.getTimeout(STATUS_TIMEOUT_MILLIS))
                        .thenApply(StreamList::describeStreams);
            case OPENAPI -> CompletableFuture.completedFuture(StaticDocuments.OPENAPI);
            case STATUS_PAGE -> CompletableFuture.completedFuture(StaticDocuments.STATUS_PAGE);
            case HEALTH -> CompletableFuture.completedFuture(Map.of("status", "ok"));
            case READINESS ->
                CompletableFuture.completedFuture(
                        readiness.answerProbe()
                                ? Map.of("status", "ready")
                                : Problem.of(
                                        ErrorCode.NO_QUORUM,
                                        "this node is starting, stopping or cut off; see /v1/status"));
        };
    }

    private CompletableFuture<AppendResult> append(
            String stream,
            RequestBodies.Append append,
            AppendOptions options,
            Caller caller,
            ResultCharge charge,
            int uncountedBytes,
            ClockCheck clock) {
        if (clock.hasDifference() && ClockLabels.isGuarded(append.event())) {
            return CompletableFuture.failedFuture(clock.createRefusal());
        }
        boolean includesKeys = !append.include().isEmpty() || !options.include().isEmpty();
        try {
            if (includesKeys || options.featureSet() != null) {
                access.authorizeInclude(caller, stream);
            }
            if (append.loadsHistory()) {
                access.authorizeHistoryLoad(caller, stream);
            }
        } catch (VelocityException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        if (includesKeys) {
            AppendOptions eventOptions = append.addOptions(options);
            return clock.labelAppend(
                    append.event(),
                    charge.chargePartialAnswers(
                            uncountedBytes,
                            eventOptions.include().size(),
                            admission -> router.appendEvent(stream, append.event(), eventOptions, admission)));
        }
        return clock.labelAppend(
                append.event(), client.appendAsync(stream, append.event(), append.addOptions(options)));
    }

    private CompletableFuture<?> appendBatch(
            String stream,
            RequestTarget target,
            ByteWriter body,
            Channel channel,
            Caller caller,
            ResultCharge charge,
            ClockCheck clock) {
        Batch<RequestBodies.Append> appends = new Batch<>(body, "events", RequestBodies::readAppend);
        AppendOptions options = getAppendOptions(target, appends.getSize(), channel);
        return appends.callForEach(append -> append(stream, append, options, caller, charge, 0, clock), charge);
    }

    private CompletableFuture<?> readKeys(
            String stream, RequestTarget target, ByteWriter body, ResultCharge charge, ClockCheck clock) {
        Batch<RequestBodies.KeyRead> reads = new Batch<>(body, "keys", RequestBodies::readKeyRead);
        ReadOptions batchOptions =
                clock.limitStaleness(target.getReadOptions(DEFAULT_TIMEOUT_MILLIS + reads.getSize()));
        long deadlineNanos = MonotonicClock.nanoTime()
                + target.getTimeout(DEFAULT_TIMEOUT_MILLIS + reads.getSize()).toNanos();
        return reads.readEach(
                read -> {
                    // Later reads start as earlier ones end, and share the request's timeout.
                    ReadOptions options = batchOptions.withTimeout(
                            Duration.ofNanos(Math.max(MIN_TIMEOUT_NANOS, deadlineNanos - MonotonicClock.nanoTime())));
                    if (read.readsState()) {
                        return clock.labelAnswer(
                                client.readStateAsync(stream, read.keyName(), read.keyValue(), options));
                    }
                    String eventId = read.eventId();
                    return eventId == null
                            ? clock.labelAnswer(client.readAsync(stream, read.keyName(), read.keyValue(), options))
                            : clock.labelAnswer(
                                    client.readEventAsync(stream, read.keyName(), read.keyValue(), eventId, options));
                },
                // A primary key needs its own partition, and a secondary key also every other.
                read -> List.of(read.keyName(), router.findPartition(stream, read.keyName(), read.keyValue())),
                charge);
    }

    private CompletableFuture<?> decide(
            String stream,
            String decision,
            RequestTarget target,
            HttpHeaders headers,
            ByteWriter body,
            Channel channel,
            ClockCheck clock) {
        if (clock.hasDifference()) {
            throw clock.createRefusal();
        }
        List<String> keys = headers.getAll(IDEMPOTENCY_KEY_HEADER);
        if (keys.size() != 1) {
            throw StrictJsonReader.createInputError("header '%s' is required exactly once, but occurs %s times"
                    .formatted(IDEMPOTENCY_KEY_HEADER, keys.size()));
        }
        String idempotencyKey = RequestTarget.decodeUtf8(keys.getFirst(), IDEMPOTENCY_KEY_HEADER);
        DecisionRequest request =
                StrictJsonReader.parseBody(body, json -> RequestBodies.readDecision(json, decision, idempotencyKey));
        DecisionRequest timedRequest =
                request.withTimeout(ProcessPauses.shortenTimeout(target.getTimeout(DEFAULT_TIMEOUT_MILLIS), channel));
        if (IdempotencyKeys.isSingleHeaderValue(idempotencyKey)) {
            return client.decideAsync(stream, timedRequest);
        }
        // Release 0.1.0 accepted any value, so one that has an outcome is replayed.
        return client.findOutcomeAsync(stream, decision, idempotencyKey, getReadOptions(target, clock))
                .thenCompose(outcome -> outcome.isPresent()
                        ? client.decideAsync(stream, timedRequest)
                        : CompletableFuture.failedFuture(StrictJsonReader.createInputError(
                                "header '%s' must be one key, but is a list, as a proxy makes of a repeated header, or has a misplaced quote; put a key with a comma in double quotes"
                                        .formatted(IDEMPOTENCY_KEY_HEADER))));
    }

    /** Listings that wait for one partition delay none of another. A page counts against the budget from its arrival. */
    private CompletableFuture<?> listEvents(
            String stream,
            RequestTarget target,
            ByteWriter body,
            Caller caller,
            ResultCharge charge,
            ClockCheck clock) {
        ListRequest request = StrictJsonReader.parseBody(body, RequestBodies::readListRequest);
        ReadOptions options = getReadOptions(target, clock);
        return clock.labelAnswer(listings.submitCall(
                        List.of(caller.principal().name(), stream, router.findPrimaryPartition(stream, request.key())),
                        target.getTimeout(DEFAULT_TIMEOUT_MILLIS),
                        timeout -> client.listEventsAsync(stream, request, options.withTimeout(timeout))))
                .thenApply(page -> {
                    long byteCount = ResultCharge.estimateBytes(page) - HttpConnection.UNCOUNTED_BYTES;
                    return byteCount <= 0 || charge.tryAddBytes(byteCount)
                            ? page
                            : charge.describeRefusal(ErrorCode.OVERLOADED);
                });
    }

    private CompletableFuture<?> readOutcomes(String stream, RequestTarget target, Caller caller, ClockCheck clock) {
        String cursor = target.getValue("after");
        int limit = (int) target.getLong(
                "limit", 1, VelocityClient.MAX_OUTCOME_PAGE_SIZE, VelocityClient.DEFAULT_OUTCOME_PAGE_SIZE);
        ReadOptions options = getReadOptions(target, clock);
        return feedCalls.submitCall(
                // An unknown stream fails at once, so the consumers are bounded.
                List.of(caller.principal().name(), stream),
                target.getTimeout(DEFAULT_TIMEOUT_MILLIS),
                timeout -> client.readOutcomesAsync(
                        stream, "".equals(cursor) ? null : cursor, limit, options.withTimeout(timeout)));
    }

    /** The default timeout grows by one millisecond per event of a batch. */
    private static AppendOptions getAppendOptions(RequestTarget target, int batchSize, Channel channel) {
        return new AppendOptions(
                ProcessPauses.shortenTimeout(target.getTimeout(DEFAULT_TIMEOUT_MILLIS + batchSize), channel),
                target.getValues("include"),
                target.getBoolean("exclude_current"),
                target.getValue("features"),
                Duration.ofMillis(target.getLong(
                        "features_timeout_ms",
                        0,
                        FeatureRequest.MAX_TIMEOUT_MILLIS,
                        FeatureRequest.DEFAULT_TIMEOUT_MILLIS)));
    }

    private static ReadOptions getReadOptions(RequestTarget target, ClockCheck clock) {
        return clock.limitStaleness(target.getReadOptions(DEFAULT_TIMEOUT_MILLIS));
    }
}
