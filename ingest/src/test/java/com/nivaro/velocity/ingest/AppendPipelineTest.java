package com.nivaro.velocity.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AppendPipelineTest {
    private static final AppendResult APPLIED = new AppendResult(null, 0, null, null, Map.of(), List.of(), null, null);

    private final List<Event> sentEvents = new ArrayList<>();
    private final List<CompletableFuture<AppendResult>> attempts = new ArrayList<>();
    private final List<String> rejections = new ArrayList<>();
    private final AppendPipeline<String> pipeline = new AppendPipeline<>(
            event -> {
                sentEvents.add(event);
                attempts.add(new CompletableFuture<>());
                return attempts.getLast();
            },
            (id, cause) -> rejections.add(id + ": " + cause.getMessage()),
            _ -> {});

    @Test
    void retriesTheSameEventAndCompletesNothingBehindIt() {
        addEvents("a", "b", "c", "d");
        failAttempt(0, ErrorCode.OUTCOME_UNKNOWN);
        attempts.get(1).complete(APPLIED);
        failAttempt(2, ErrorCode.OVERLOADED);
        failAttempt(3, ErrorCode.IDENTITY_CONFLICT);
        pipeline.processOutcomes();
        assertThat(sentEvents.subList(4, 6)).containsExactly(sentEvents.get(0), sentEvents.get(2));
        assertThat(pipeline.getCounts().getTotalCount()).isZero();

        failAttempt(4, ErrorCode.INVALID_INPUT);
        attempts.get(5).complete(APPLIED);
        pipeline.processOutcomes();
        assertThat(pipeline.getCounts()).isEqualTo(new IngestCounts(2, 0, 0, 2));
        assertThat(rejections)
                .containsExactly("a: INVALID_INPUT; an earlier attempt may have been applied", "d: IDENTITY_CONFLICT");
    }

    @Test
    void stopsWithoutRejectingTheInputWhenTheCredentialIsRefused() {
        addEvents("a");
        failAttempt(0, ErrorCode.FORBIDDEN);
        assertThatThrownBy(pipeline::processOutcomes).hasMessage("FORBIDDEN");
        assertThat(rejections).isEmpty();
        assertThat(pipeline.getPendingCount()).isOne();
    }

    @Test
    void rejectsAnEventOfAnErasedKeyAndContinues() {
        addEvents("a", "b");
        failAttempt(0, ErrorCode.ERASED);
        attempts.get(1).complete(APPLIED);
        pipeline.processOutcomes();
        assertThat(rejections).containsExactly("a: ERASED");
        assertThat(pipeline.getCounts()).isEqualTo(new IngestCounts(1, 0, 0, 1));
    }

    @Test
    void rejectsOnlyTheInputWithABadValueOfAFieldNamedDecision() {
        pipeline.addInput("a", 1, () -> {
            throw EventFormat.createInputError("decision must be true or false");
        });
        addEvents("b");
        attempts.getFirst().completeExceptionally(EventFormat.createInputError("decision must be at most 5"));
        pipeline.processOutcomes();
        assertThat(rejections).containsExactly("a: decision must be true or false", "b: decision must be at most 5");
    }

    @Test
    void boundsTheWindowByBytesAndByCount() {
        pipeline.addInput("large", 64 << 20, () -> Event.withId("large"));
        assertThat(pipeline.isFull()).isTrue();
        attempts.getFirst().complete(APPLIED);
        pipeline.processOutcomes();
        while (!pipeline.isFull()) {
            addEvents("small");
        }
        assertThat(pipeline.getPendingCount()).isEqualTo(AppendPipeline.MAX_PENDING_COUNT);
    }

    @Test
    void retainsNoAnswerBehindAnInputWithoutOutcome() {
        addEvents("a", "b");
        attempts.getLast()
                .complete(new AppendResult(
                        APPLIED.aggregates(),
                        1,
                        APPLIED.position(),
                        null,
                        APPLIED.included(),
                        APPLIED.missing(),
                        null,
                        APPLIED.clusterId()));
        WeakReference<AppendResult> answer =
                new WeakReference<>(attempts.removeLast().resultNow());
        for (int count = 0; count < 10 && answer.get() != null; count++) {
            System.gc();
        }
        assertThat(answer.get()).isNull();

        attempts.getFirst().complete(APPLIED);
        pipeline.processOutcomes();
        assertThat(pipeline.getCounts()).isEqualTo(new IngestCounts(2, 0, 0, 0));
    }

    private void addEvents(String... ids) {
        List.of(ids).forEach(id -> pipeline.addInput(id, 1, () -> Event.withId(id)));
    }

    private void failAttempt(int index, ErrorCode code) {
        attempts.get(index).completeExceptionally(new VelocityException(code, code.name()));
    }
}
