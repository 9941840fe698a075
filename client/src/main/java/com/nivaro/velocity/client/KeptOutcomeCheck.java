package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a binding that accepted data loss may have taken by the outcomes of its idempotency key, which can be in any
 * partition. See {@code journal/bugs/idempotency/lost-bindings.md}.
 */
final class KeptOutcomeCheck {
    private KeptOutcomeCheck() {}

    /**
     * @param spelling of its idempotency key
     * @param position null if it is for another stream or primary key than the checked decision
     */
    private record KeptOutcome(String spelling, @Nullable Position position) {
        Optional<Position> findOwnPosition() {
            return Optional.ofNullable(position);
        }
    }

    /** See {@link RequestRouter#checkKeptOutcomes}. */
    static CompletableFuture<Optional<Position>> checkDecision(Call call, byte[] body, FencingBarrier barrier) {
        DecisionRequestBody decision = new DecisionRequestBody(body);
        String key = decision.readIdempotencyKey();
        return DecisionCalls.findBinding(call, key, ReadOptions.DEFAULTS).thenCompose(binding -> {
            if (binding.keyPartition().isPresent()) {
                return findOwnOutcome(call, decision)
                        .thenCompose(position -> position.isPresent()
                                ? CompletableFuture.completedFuture(position)
                                : checkBoundKey(call, decision, binding, barrier));
            }
            return mayHaveLostBinding(call, key, binding, barrier)
                    .thenCompose(mayBeLost -> mayBeLost
                            ? searchOutcomes(call, decision)
                            : CompletableFuture.completedFuture(Optional.empty()));
        });
    }

    /**
     * After a loss, a binding decides by itself only if its target's partition has an outcome. Otherwise it can be a
     * survivor's uncommitted entry, in place of a lost binding to another target.
     */
    private static CompletableFuture<Optional<Position>> checkBoundKey(
            Call call, DecisionRequestBody decision, DecisionCalls.Binding binding, FencingBarrier barrier) {
        if (!binding.mayFollowLoss()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return findOutcome(call, decision, binding.keyPartition().orElseThrow(), decision.readIdempotencyKey())
                .thenCompose(outcome -> outcome.isPresent()
                        ? CompletableFuture.completedFuture(outcome.flatMap(KeptOutcome::findOwnPosition))
                        : awaitDecisions(call, binding, barrier)
                                .thenCompose(ignored -> searchOutcomes(call, decision)));
    }

    private static CompletableFuture<Optional<Position>> searchOutcomes(Call call, DecisionRequestBody decision) {
        return findOutcomesOfBothSpellings(call, decision).thenCompose(outcomes -> {
            Optional<Position> position = outcomes.stream()
                    .flatMap(outcome -> outcome.findOwnPosition().stream())
                    .findFirst();
            if (position.isPresent() && isUnquotedKeyOfAnotherTarget(decision, outcomes)) {
                // As without a loss, each spelling keeps its own target while the quoted one is bound.
                return DecisionCalls.isBound(call, IdempotencyKeys.addQuotes(decision.readIdempotencyKey()))
                        .thenCompose(isQuotedBound -> isQuotedBound
                                ? CompletableFuture.failedFuture(createConflictError())
                                : CompletableFuture.completedFuture(position));
            }
            if (outcomes.isEmpty() || position.isPresent()) {
                return CompletableFuture.completedFuture(position);
            }
            return findOwnOutcome(call, decision)
                    .thenApply(own -> Optional.of(own.orElseThrow(KeptOutcomeCheck::createConflictError)));
        });
    }

    /** Returns whether the key of {@code decision} is unquoted, and only other targets have outcomes with that spelling. */
    private static boolean isUnquotedKeyOfAnotherTarget(DecisionRequestBody decision, List<KeptOutcome> outcomes) {
        List<KeptOutcome> sameSpelling = outcomes.stream()
                .filter(outcome -> outcome.spelling.equals(decision.readIdempotencyKey()))
                .toList();
        return !IdempotencyKeys.isQuoted(decision.readIdempotencyKey())
                && !sameSpelling.isEmpty()
                && sameSpelling.stream().allMatch(outcome -> outcome.position == null);
    }

    private static VelocityException createConflictError() {
        return new VelocityException(
                ErrorCode.IDENTITY_CONFLICT, "the idempotency key has an outcome for another stream or key");
    }

    /**
     * An earlier release may have decided each spelling for its own target. Once one binding is lost, both retries
     * can arrive with the other spelling.
     */
    private static CompletableFuture<Optional<Position>> findOwnOutcome(Call call, DecisionRequestBody decision) {
        String key = decision.readIdempotencyKey();
        String otherKey = IdempotencyKeys.getOtherSpelling(key);
        if (!DecisionCalls.isWithinSizeLimit(otherKey)
                || call.cluster().getSchema().streams().stream()
                        .noneMatch(SchemaDescriptor.Stream::mayHaveQuotedKeys)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        int partition = call.cluster().getLayout().findPartition(decision.readKey());
        return DecisionCalls.findBinding(call, otherKey, ReadOptions.DEFAULTS).thenCompose(otherBinding -> {
            if (otherBinding.keyPartition().isPresent() || !otherBinding.mayFollowLoss()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return findOutcome(call, decision, partition, key)
                    .thenCombine(
                            findOutcome(call, decision, partition, otherKey),
                            (given, other) -> Stream.concat(given.stream(), other.stream())
                                    .flatMap(kept -> kept.findOwnPosition().stream())
                                    .findFirst());
        });
    }

    /**
     * An earlier release may have bound the quoted spelling instead of {@code key}, whose read is {@code binding}. Passes
     * {@code barrier} for the partition of each spelling that may have lost its binding.
     */
    private static CompletableFuture<Boolean> mayHaveLostBinding(
            Call call, String key, DecisionCalls.Binding binding, FencingBarrier barrier) {
        if (binding.keyPartition().isPresent()) {
            return CompletableFuture.completedFuture(false);
        }
        String quotedKey = IdempotencyKeys.addQuotes(key);
        CompletableFuture<Boolean> mayHaveLostQuoted = !quotedKey.equals(key)
                        && DecisionCalls.isWithinSizeLimit(quotedKey)
                ? DecisionCalls.findBinding(call, quotedKey, ReadOptions.DEFAULTS)
                        .thenCompose(quotedBinding -> mayHaveLostBinding(call, quotedKey, quotedBinding, barrier))
                : CompletableFuture.completedFuture(false);
        return binding.mayFollowLoss()
                ? awaitDecisions(call, binding, barrier)
                        .thenCombine(mayHaveLostQuoted, (barrierResult, quotedResult) -> true)
                : mayHaveLostQuoted;
    }

    private static CompletableFuture<?> awaitDecisions(
            Call call, DecisionCalls.Binding binding, FencingBarrier barrier) {
        Position position = binding.position();
        return barrier.awaitDecisions(call, position.partition(), position.epoch() / Timelines.EPOCHS_PER_TIMELINE);
    }

    /** A partition returns one outcome, so that of a quoted {@code key} can hide another target's unquoted one. */
    private static CompletableFuture<List<KeptOutcome>> findOutcomesOfBothSpellings(
            Call call, DecisionRequestBody decision) {
        String key = decision.readIdempotencyKey();
        return findOutcomes(call, decision, key)
                .thenCompose(outcomes -> outcomes.isEmpty() || !IdempotencyKeys.isQuoted(key)
                        ? CompletableFuture.completedFuture(outcomes)
                        : findOutcomes(call, decision, IdempotencyKeys.removeQuotes(key))
                                .thenApply(unquoted -> Stream.concat(outcomes.stream(), unquoted.stream())
                                        .toList()));
    }

    private static CompletableFuture<List<KeptOutcome>> findOutcomes(
            Call call, DecisionRequestBody decision, String idempotencyKey) {
        return DecisionCalls.searchAllPartitions(
                call, partition -> findOutcome(call, decision, partition, idempotencyKey));
    }

    /** The query names no stream, so it finds the outcomes of all. */
    private static CompletableFuture<Optional<KeptOutcome>> findOutcome(
            Call call, DecisionRequestBody decision, int partition, String idempotencyKey) {
        ByteWriter query = new ByteWriter();
        PackedText.write(query, idempotencyKey);
        return call.submitRead(
                        FrameType.READ_OUTCOME,
                        partition,
                        false,
                        query,
                        ReadOptions.DEFAULTS,
                        (answer, answerPartition, nodeId) -> readOutcomeIdentity(answer, answerPartition, decision))
                .exceptionallyCompose(failure -> isErasureOfAnotherKey(call, decision, partition, failure)
                        .thenCompose(isOfAnotherKey -> isOfAnotherKey
                                ? CompletableFuture.completedFuture(Optional.of(new KeptOutcome(idempotencyKey, null)))
                                : CompletableFuture.failedFuture(failure)));
    }

    /** An erased outcome shows no target. It is another one's, unless the key of {@code decision} is erased in its partition. */
    private static CompletableFuture<Boolean> isErasureOfAnotherKey(
            Call call, DecisionRequestBody decision, int partition, Throwable failure) {
        boolean isErased = DecisionCalls.isErasedError(failure);
        return isErased
                        && partition
                                == decision.findKeyPartition(
                                        call.cluster().getLayout().getPartitionCount())
                ? DecisionCalls.isErased(call, FrameType.READ_STATE, decision, ReadOptions.DEFAULTS)
                        .thenApply(isOwnKeyErased -> !isOwnKeyErased)
                : CompletableFuture.completedFuture(isErased);
    }

    private static Optional<KeptOutcome> readOutcomeIdentity(
            ByteReader answer, int partition, DecisionRequestBody decision) {
        ReadHeader.read(answer, partition);
        if (!answer.readBoolean()) {
            return Optional.empty();
        }
        EncodedOutcome outcome = EncodedOutcome.read(answer, partition);
        return Optional.of(new KeptOutcome(
                outcome.request().readIdempotencyKey(),
                decision.hasSameTarget(outcome.request()) ? outcome.position() : null));
    }
}
