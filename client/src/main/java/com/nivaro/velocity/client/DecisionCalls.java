package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.FieldCodec;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Decisions, key state and outcome lookups. */
final class DecisionCalls {
    static final String IDEMPOTENCY_KEY_LABEL = "the idempotency key";

    private static final ReadOptions ANY_STALENESS =
            ReadOptions.DEFAULTS.withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS);

    private DecisionCalls() {}

    /** The body of a decision with one spelling of its idempotency key. */
    private record EncodedDecision(ByteWriter body, int bindingPartition, int keyPartition) {}

    /**
     * @param keyPartition that of the primary key to which an idempotency key is bound
     * @param position at which the partition of the idempotency key was read
     *
     */
    record Binding(Optional<Integer> keyPartition, Position position) {
        /** Returns whether accepted data loss may have taken an earlier binding of that key. */
        boolean mayFollowLoss() {
            return Timelines.getBaseOffset(position.offset()) > 0;
        }
    }

    /** {@code mayHaveLostQuotedBinding} is true if accepted data loss may have taken a binding of the quoted spelling. */
    private record Spelling(String key, boolean mayHaveLostQuotedBinding) {}

    /** Validates the request, and then binds the spelling of its idempotency key that {@link #findStoredSpelling} chooses. */
    static CompletableFuture<DecisionResult> decide(Call call, String streamName, DecisionRequest request) {
        StreamCodec stream = call.cluster().getStream(streamName);
        String givenKey = request.getIdempotencyKey();
        String unquotedKey = IdempotencyKeys.removeQuotes(givenKey);
        EncodedDecision unquoted = encodeDecision(call, stream, request, unquotedKey);
        // Which other spelling is sent depends on the cluster's history, so its size must not refuse a retry.
        EventCalls.requireSize(unquoted.body.getSize(), "decision request");
        if (!needsLookup(stream, givenKey)) {
            return submitDecision(call, stream, unquoted, unquoted);
        }
        return findStoredSpelling(call, stream, givenKey, ReadOptions.DEFAULTS)
                .thenCompose(spelling -> spelling.mayHaveLostQuotedBinding
                        ? checkLostQuotedBinding(call, stream, request)
                        : CompletableFuture.completedFuture(spelling.key))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateLookupFailure(failure)))
                .thenCompose(boundKey -> {
                    if (!boundKey.equals(unquotedKey)) {
                        EncodedDecision quoted = encodeDecision(call, stream, request, boundKey);
                        return submitDecision(call, stream, quoted, quoted);
                    }
                    // A decision that a restore has lost then gets the id that release 0.1.0 gave it.
                    boolean keepsQuotes = stream.keepsKeySpelling()
                            && givenKey.equals(IdempotencyKeys.addQuotes(unquotedKey))
                            && isWithinSizeLimit(givenKey);
                    return submitDecision(
                            call,
                            stream,
                            unquoted,
                            keepsQuotes ? encodeDecision(call, stream, request, givenKey) : unquoted);
                });
    }

    /** Returns the spelling to send. */
    private static CompletableFuture<String> checkLostQuotedBinding(
            Call call, StreamCodec stream, DecisionRequest request) {
        String key = request.getIdempotencyKey();
        String unquotedKey = IdempotencyKeys.removeQuotes(key);
        EncodedDecision quoted = encodeDecision(call, stream, request, IdempotencyKeys.addQuotes(key));
        Supplier<CompletableFuture<?>> quotedBinder = () -> call.submitWrite(
                FrameType.BIND, quoted.bindingPartition, quoted.body, (answer, partition, nodeId) -> true);
        CompletableFuture<Boolean> hasKeptOutcome = key.equals(unquotedKey)
                ? CompletableFuture.completedFuture(false)
                : LostQuotedBindingCheck.hasKeptOutcome(quotedBinder.get());
        return hasKeptOutcome.thenCompose(isKept -> isKept
                ? CompletableFuture.completedFuture(key)
                : LostQuotedBindingCheck.checkKey(call, unquotedKey, quotedBinder)
                        .thenApply(checked -> unquotedKey));
    }

    /** {@code POSITION_NOT_REACHED} is an error of reads, which says nothing about a decision's effect. */
    private static Throwable translateLookupFailure(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal
                        && refusal.getCode() == ErrorCode.POSITION_NOT_REACHED
                ? new VelocityException(ErrorCode.NO_QUORUM, "the decision was not executed: " + refusal.getMessage())
                : failure;
    }

    private static EncodedDecision encodeDecision(
            Call call, StreamCodec stream, DecisionRequest request, String idempotencyKey) {
        ClusterMetadata cluster = call.cluster();
        int decisionIndex = stream.getDecisionIndex(request.getDecision());
        ByteWriter body = DecisionRequestBody.beginBody(new ByteWriter(), stream.getId(), decisionIndex);
        int bindingPartition = cluster.writePartitionKey(body, IDEMPOTENCY_KEY_LABEL, idempotencyKey);
        int keyIndex = stream.getDecisionKeyIndex(decisionIndex);
        String eventId = request.getEventId();
        int keyPartition;
        if (keyIndex == 0) {
            keyPartition = cluster.writePartitionKey(body, "key", stream.encodePrimaryKey(request.getKey()));
            DecisionRequestBody.beginEventId(body, eventId != null);
            if (eventId != null) {
                FieldCodec.writeKey(body, "event_id", eventId);
            }
        } else if (eventId == null) {
            keyPartition = writeLocalKey(
                    cluster,
                    stream,
                    keyIndex,
                    request.getKey(),
                    body,
                    () -> DecisionRequestBody.beginLocalFields(body, stream.getKeyFieldCount(keyIndex) - 1));
        } else {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, "event_id is not accepted by decision " + request.getDecision());
        }
        FieldCodec parameters = stream.getParameters(decisionIndex);
        parameters.writeValues(body, parameters.resolveValues(request.getParameters()));
        return new EncodedDecision(body, bindingPartition, keyPartition);
    }

    /** Writes the value of a local key, and returns its partition. {@code separatorWriter} runs after the primary key. */
    private static int writeLocalKey(
            ClusterMetadata cluster,
            StreamCodec stream,
            int keyIndex,
            String value,
            ByteWriter body,
            Runnable separatorWriter) {
        ByteWriter texts = new ByteWriter();
        int partition = cluster.writeKeyValue(texts, stream, keyIndex, value);
        int primaryEnd = PackedText.findEnd(texts.getArray(), 0);
        body.writeBytes(texts.getArray(), 0, primaryEnd);
        separatorWriter.run();
        body.writeBytes(texts.getArray(), primaryEnd, texts.getSize() - primaryEnd);
        return partition;
    }

    /** Binds the idempotency key to the primary key in its own partition, then decides in the primary key's. */
    private static CompletableFuture<DecisionResult> submitDecision(
            Call call, StreamCodec stream, EncodedDecision binding, EncodedDecision decision) {
        ClusterMetadata cluster = call.cluster();
        Supplier<CompletableFuture<DecisionResult>> steps = () -> call.submitDecision(
                binding.bindingPartition,
                binding.body,
                decision.keyPartition,
                decision.body,
                (answer, partition, nodeId) -> {
                    DecisionResult result = readDecisionAnswer(cluster, stream, answer, partition);
                    cluster.recordWrite(result.position());
                    return result;
                });
        if (!cluster.getWrittenOffsets().isKnownActive(Feature.ERASURE_CHECKS)) {
            return steps.get();
        }
        // Only the primary key's partition knows of an erasure, and its refusal would follow the binding. A stale read
        // needs no other zone. If it misses an erasure, Call.submitDecision reports that the key may be bound.
        return isErased(
                        call,
                        FrameType.CHECK_ERASURE,
                        new DecisionRequestBody(decision.body.toByteArray()),
                        ANY_STALENESS)
                .exceptionally(failure -> false)
                .thenCompose(isErased -> isErased ? CompletableFuture.failedFuture(createErasedError()) : steps.get());
    }

    /** Reads the primary key of {@code decision} with a request of {@code type}, which an erasure refuses. */
    static CompletableFuture<Boolean> isErased(
            Call call, FrameType type, DecisionRequestBody decision, ReadOptions options) {
        ByteWriter query = new ByteWriter()
                .writeVarLong(decision.streamId())
                .writeBytes(decision.array(), decision.keyOffset(), decision.keyLength());
        int partition = decision.findKeyPartition(call.cluster().getLayout().getPartitionCount());
        return call.submitRead(type, partition, false, query, options, (answer, answerPartition, nodeId) -> false)
                .exceptionallyCompose(failure -> isErasedError(failure)
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    static boolean isErasedError(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal
                && refusal.getCode() == ErrorCode.ERASED;
    }

    private static VelocityException createErasedError() {
        return new VelocityException(ErrorCode.ERASED, "the primary key has been erased, and can never be used again");
    }

    /** Writes the decision of an append and its parameters. */
    static void writeGuard(ByteWriter body, StreamCodec stream, Event.Guard guard) {
        int decisionIndex = stream.getDecisionIndex(guard.decision());
        FieldCodec parameters = stream.getParameters(decisionIndex);
        ByteWriter values = new ByteWriter();
        parameters.writeValues(values, parameters.resolveValues(guard.parameters()));
        AppendBody.writeDecision(body, decisionIndex, values);
    }

    static CompletableFuture<StateResult> readState(
            Call call, String streamName, String keyName, String key, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        int keyIndex = stream.getKeyIndex(keyName);
        if (stream.isSecondaryKey(keyIndex)) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_KEY_NAME,
                    "key name '%s' is a secondary key; only the primary key, %s, and local keys have state"
                            .formatted(keyName, stream.getKeyLabel(0)));
        }
        ByteWriter query = new ByteWriter().writeVarLong(stream.getId());
        int keyPartition = keyIndex == 0
                ? call.cluster().writePartitionKey(query, stream.getKeyLabel(0), stream.encodePrimaryKey(key))
                : writeLocalKey(call.cluster(), stream, keyIndex, key, query, () -> query.writeVarLong(keyIndex));
        return call.submitRead(
                FrameType.READ_STATE, keyPartition, false, query, options, (answer, partition, nodeId) -> {
                    ReadHeader header = ReadHeader.read(answer, partition);
                    return new StateResult(
                            stream.getStateFields().readValues(answer, new LinkedHashMap<>()),
                            header.asOf(),
                            header.position(),
                            header.stale(),
                            header.stalenessMillis(),
                            nodeId,
                            call.cluster().getClusterId());
                });
    }

    static CompletableFuture<Optional<DecisionResult>> findOutcome(
            Call call, String streamName, String decisionName, String idempotencyKey, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        stream.getDecisionIndex(decisionName);
        CompletableFuture<Optional<DecisionResult>> stored = needsLookup(stream, idempotencyKey)
                ? findStoredSpelling(call, stream, idempotencyKey, options)
                        .thenCompose(spelling -> findStoredOutcome(
                                call,
                                stream,
                                spelling.mayHaveLostQuotedBinding ? new Spelling(idempotencyKey, true) : spelling,
                                options))
                : findStoredOutcome(call, stream, new Spelling(idempotencyKey, false), options);
        return stored.thenApply(
                found -> found.filter(outcome -> outcome.decision().equals(decisionName)));
    }

    /** A quoted {@code key} is looked up on every stream, because a Java client of 0.1.0 may have sent it unchanged. */
    private static boolean needsLookup(StreamCodec stream, String key) {
        return stream.mayHaveQuotedKeys() || IdempotencyKeys.isQuoted(key);
    }

    /**
     * Returns the unquoted spelling of {@code key}, unless an earlier release has bound the quoted one, on any stream.
     * The unquoted one still wins if it alone has an outcome in {@code stream}, or has one and was given. Nodes
     * bind no new quoted key, so the result holds until the decision runs. See journal/bugs/idempotency/quoted-idempotency-keys.md.
     */
    private static CompletableFuture<Spelling> findStoredSpelling(
            Call call, StreamCodec stream, String key, ReadOptions options) {
        String quotedKey = IdempotencyKeys.addQuotes(key);
        String unquotedKey = IdempotencyKeys.removeQuotes(key);
        if (!isWithinSizeLimit(quotedKey)) {
            return CompletableFuture.completedFuture(new Spelling(unquotedKey, false));
        }
        return findBinding(call, quotedKey, options).thenCompose(quotedBinding -> {
            if (quotedBinding.keyPartition.isEmpty()) {
                return CompletableFuture.completedFuture(new Spelling(unquotedKey, quotedBinding.mayFollowLoss()));
            }
            return findStoredOutcome(call, stream, new Spelling(unquotedKey, false), options)
                    .thenCombine(
                            findStoredOutcome(call, stream, new Spelling(quotedKey, false), options),
                            (unquotedOutcome, quotedOutcome) ->
                                    unquotedOutcome.isPresent() && (quotedOutcome.isEmpty() || key.equals(unquotedKey))
                                            ? unquotedKey
                                            : quotedKey)
                    .thenApply(storedKey -> new Spelling(storedKey, false));
        });
    }

    static CompletableFuture<Boolean> isBound(Call call, String idempotencyKey) {
        return findBinding(call, idempotencyKey, ReadOptions.DEFAULTS)
                .thenApply(binding -> binding.keyPartition.isPresent());
    }

    static boolean isWithinSizeLimit(String idempotencyKey) {
        return idempotencyKey.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_KEY_BYTES;
    }

    static CompletableFuture<Binding> findBinding(Call call, String idempotencyKey, ReadOptions options) {
        ByteWriter query = new ByteWriter();
        int bindingPartition = call.cluster().writePartitionKey(query, IDEMPOTENCY_KEY_LABEL, idempotencyKey);
        Request.Decoder<Binding> decoder = (answer, partition, nodeId) -> {
            Position position = ReadHeader.read(answer, partition).position();
            return new Binding(
                    answer.readBoolean() ? Optional.of(readPartition(call, answer)) : Optional.empty(), position);
        };
        return call.submitRead(
                FrameType.READ_BINDING, bindingPartition, false, query, requireCurrent(options), decoder);
    }

    private static CompletableFuture<Optional<DecisionResult>> findStoredOutcome(
            Call call, StreamCodec stream, Spelling spelling, ReadOptions options) {
        ByteWriter query = new ByteWriter();
        call.cluster().writePartitionKey(query, IDEMPOTENCY_KEY_LABEL, spelling.key);
        query.writeVarLong(stream.getId());
        Request.Decoder<Optional<DecisionResult>> decoder = (answer, partition, nodeId) -> {
            ReadHeader.read(answer, partition);
            return answer.readBoolean()
                    ? decodeOutcome(call.cluster(), stream, true, EncodedOutcome.read(answer, partition))
                    : Optional.empty();
        };
        IntFunction<CompletableFuture<Optional<DecisionResult>>> outcomeReader = partition ->
                call.submitRead(FrameType.READ_OUTCOME, partition, false, query, requireCurrent(options), decoder);
        return findBinding(call, spelling.key, options)
                .thenCompose(binding -> binding.keyPartition
                        .map(outcomeReader::apply)
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                        .thenCompose(outcome -> needsSearch(spelling, binding, outcome)
                                ? searchAllPartitions(call, outcomeReader)
                                        .thenApply(outcomes -> outcomes.stream()
                                                .filter(kept ->
                                                        kept.idempotencyKey().equals(spelling.key))
                                                .findFirst()
                                                .or(() -> outcomes.stream().findFirst()))
                                : CompletableFuture.completedFuture(outcome)));
    }

    /** Once a quoted binding is lost, the retry of its request can bind the unquoted spelling to its own primary key. */
    private static boolean needsSearch(Spelling spelling, Binding binding, Optional<DecisionResult> outcome) {
        return outcome.map(found -> spelling.mayHaveLostQuotedBinding
                        && !found.idempotencyKey().equals(spelling.key))
                .orElse(binding.mayFollowLoss() || spelling.mayHaveLostQuotedBinding);
    }

    /** Finds the outcomes that were kept although their binding was lost. */
    static <T> CompletableFuture<List<T>> searchAllPartitions(
            Call call, IntFunction<CompletableFuture<Optional<T>>> outcomeReader) {
        List<CompletableFuture<Optional<T>>> answers = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .mapToObj(outcomeReader)
                .toList();
        return FutureResults.whenAllDone(
                answers,
                () -> answers.stream()
                        .map(FutureResults::getResult)
                        .flatMap(Optional::stream)
                        .toList());
    }

    /** "No outcome" cannot carry a stale label, so it must be current. */
    private static ReadOptions requireCurrent(ReadOptions options) {
        return options.withMaxStalenessMillis(0);
    }

    static DecisionResult readDecisionAnswer(
            ClusterMetadata cluster, StreamCodec stream, ByteReader answer, int partition) {
        DecisionAnswer decided = DecisionAnswer.read(answer, partition);
        return decodeOwnOutcome(cluster, stream, decided.isReplayed(), decided.outcome());
    }

    static DecisionResult readOwnOutcome(
            ClusterMetadata cluster, StreamCodec stream, boolean replayed, ByteReader answer, int partition) {
        return decodeOwnOutcome(cluster, stream, replayed, EncodedOutcome.read(answer, partition));
    }

    private static DecisionResult decodeOwnOutcome(
            ClusterMetadata cluster, StreamCodec stream, boolean replayed, EncodedOutcome outcome) {
        return decodeOutcome(cluster, stream, replayed, outcome)
                .orElseThrow(() -> new MalformedDataException(
                        "the outcome does not belong to stream id=%s".formatted(stream.getId())));
    }

    /** Returns nothing if the outcome belongs to another stream. */
    static Optional<DecisionResult> decodeOutcome(
            ClusterMetadata cluster, StreamCodec stream, boolean replayed, EncodedOutcome outcome) {
        DecisionRequestBody body = outcome.request();
        if (body.streamId() != stream.getId()) {
            return Optional.empty();
        }
        int decisionIndex = stream.checkDecisionIndex(body.decisionIndex());
        return Optional.of(new DecisionResult(
                outcome.isApproved(),
                outcome.reason(),
                outcome.decisionId(),
                replayed,
                stream.getFields().readValues(outcome.eventValues(), new LinkedHashMap<>()),
                stream.getStateFields().readValues(outcome.state(), new LinkedHashMap<>()),
                outcome.position(),
                outcome.time(),
                stream.getDecisionName(decisionIndex),
                body.readIdempotencyKey(),
                stream.formatDecisionKey(body),
                body.readEventId(),
                stream.getParameters(decisionIndex)
                        .readValues(body.openAt(body.parametersOffset()), new LinkedHashMap<>()),
                cluster.getClusterId()));
    }

    private static int readPartition(Call call, ByteReader answer) {
        return Objects.checkIndex(
                answer.readVarInt(), call.cluster().getLayout().getPartitionCount());
    }
}
