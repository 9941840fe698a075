package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchTest {
    private static final Problem UNKNOWN_STREAM = Problem.of(ErrorCode.UNKNOWN_STREAM, "refused");

    @Test
    void failsAsAWholeForAnUnknownStreamOnlyIfNoElementCanHaveTakenEffect() {
        assertThat(runBatch("INVALID_INPUT", "UNKNOWN_STREAM")).isEqualTo(UNKNOWN_STREAM);
        assertThat(runBatch("UNKNOWN_STREAM", "applied"))
                .isEqualTo(Map.of("results", List.of(UNKNOWN_STREAM, "applied")));
        assertThat(runBatch("UNKNOWN_STREAM", "OUTCOME_UNKNOWN")).isInstanceOf(Map.class);
    }

    @Test
    void reportsTheClosedClientOfAStoppingNodeAsRetryable() {
        assertThat(runBatch("CLIENT_CLOSED"))
                .isEqualTo(Map.of("results", List.of(Problem.of(ErrorCode.NO_QUORUM, "this node is stopping"))));
    }

    @Test
    void dropsTheAnswersOfABatchThatExceedsTheBudget() {
        String answer = "x".repeat(15_000);
        AtomicInteger readCount = new AtomicInteger();
        Function<String, CompletableFuture<?>> read = _ -> {
            readCount.incrementAndGet();
            return CompletableFuture.completedFuture(answer);
        };
        BufferBudget budget = new BufferBudget(1 << 20, Duration.ZERO);

        assertThat(createBatch(10_000)
                        .readEach(read, _ -> 0, new ResultCharge(budget))
                        .join())
                .isEqualTo(budget.describeExhaustion(ErrorCode.OVERLOADED));
        assertThat(readCount).hasValueLessThan(200);
        assertThat(createBatch(10_000)
                        .callForEach(read, new ResultCharge(budget))
                        .join())
                .isEqualTo(budget.describeExhaustion(ErrorCode.OUTCOME_UNKNOWN));
        assertThat(budget.addBytes(0)).isZero();
    }

    @Test
    void boundsTheReadsInFlightByTheSizeOfTheirAnswersAndKeepsTheirOrder() {
        Deque<Runnable> completions = new ArrayDeque<>();
        String padding = "x".repeat(15_000);
        CompletableFuture<?> response = createBatch(1_000)
                .readEach(
                        element -> {
                            CompletableFuture<String> answer = new CompletableFuture<>();
                            completions.add(() -> answer.complete(element + padding));
                            return answer;
                        },
                        _ -> 0,
                        createCharge(1 << 30));
        while (!completions.isEmpty()) {
            assertThat(completions).hasSizeLessThanOrEqualTo((1 << 20) / padding.length());
            completions.removeLast().run();
        }
        assertThat(response.join())
                .isEqualTo(Map.of(
                        "results",
                        IntStream.range(0, 1_000)
                                .mapToObj(index -> index + padding)
                                .toList()));
    }

    @Test
    void chargesTheDetailsOfProblems() {
        BufferBudget budget = new BufferBudget(1 << 20, Duration.ZERO);
        var refusal = new VelocityException(ErrorCode.INVALID_INPUT, "x".repeat(1_000));
        assertThat(
                        createBatch(10_000)
                                        .readEach(
                                                _ -> CompletableFuture.failedFuture(refusal),
                                                _ -> 0,
                                                new ResultCharge(budget))
                                        .join()
                                instanceof Problem)
                .isTrue();
    }

    @Test
    void chargesPartialAnswersUntilTheirCallEnds() {
        BufferBudget budget = new BufferBudget(1_000, Duration.ZERO);
        ResultCharge charge = new ResultCharge(budget);
        CompletableFuture<String> call = new CompletableFuture<>();
        var _ = charge.chargePartialAnswers(800, 1, admission -> {
            assertThat(admission.test("x".repeat(1_500))).isTrue();
            assertThat(admission.test("x".repeat(1_500))).isFalse();
            assertThat(admission.test("x".repeat(700))).isTrue();
            return call;
        });
        charge.releaseBytes();
        assertThat(budget.addBytes(0)).isBetween(1_500L, 1_600L);
        call.complete("answer");
        assertThat(budget.addBytes(0)).isZero();
    }

    @Test
    void exemptsOnlyTheFirstBytesOfAllPartialAnswersOfACall() {
        BufferBudget budget = new BufferBudget(1 << 20, Duration.ZERO);
        var _ = new ResultCharge(budget).chargePartialAnswers(16_384, 20, admission -> {
            IntStream.range(0, 20)
                    .forEach(_ -> assertThat(admission.test("x".repeat(15_000))).isTrue());
            return new CompletableFuture<>();
        });
        assertThat(budget.addBytes(0)).isBetween(19 * 15_000L, 20 * 15_000L);
    }

    @Test
    void chargesTheMapEntriesOfSources() {
        Map<Integer, Long> sources = new TreeMap<>();
        IntStream.range(0, 1_000).forEach(partition -> sources.put(partition, 1_000L));
        // Without compressed references, an entry takes 56 bytes and its offset at least 16.
        assertThat(ResultCharge.estimateBytes(new ReadResult(null, sources, 0, null, false, 0, 1, null)))
                .isGreaterThanOrEqualTo(72L * sources.size());
    }

    @Test
    void chargesTheReadsOfIncludedKeysBeforeTheyStart() {
        var answer = new AppendResult(null, 0, null, null, Map.of(), List.of(), null, null);
        ResultCharge charge = createCharge(4_000);
        Function<Predicate<Object>, CompletableFuture<Boolean>> call =
                admission -> CompletableFuture.completedFuture(admission.test(answer));
        assertThat(charge.chargePartialAnswers(0, 1, call).join()).isTrue();
        assertThat(charge.chargePartialAnswers(0, 20, call).join()).isFalse();
    }

    @Test
    void startsTheReadsOfOneGroupWhileThoseOfAnotherAreUnanswered() {
        AtomicInteger answeredCount = new AtomicInteger();
        Predicate<String> isAvailable = element -> Integer.parseInt(element) % 2 == 0;
        var _ = createBatch(10_000)
                .readEach(
                        element -> isAvailable.test(element)
                                ? CompletableFuture.completedFuture(answeredCount.incrementAndGet())
                                : new CompletableFuture<>(),
                        isAvailable::test,
                        createCharge(1 << 20));
        assertThat(answeredCount).hasValue(5_000);
    }

    @Test
    void completesAnEmptyBatchAndOneWhoseReadsAllFailAtOnce() {
        for (int size : new int[] {0, 10_000}) {
            assertThat(createBatch(size)
                            .readEach(
                                    _ -> CompletableFuture.failedFuture(
                                            new VelocityException(ErrorCode.INVALID_INPUT, "refused")),
                                    _ -> 0,
                                    createCharge(1 << 20))
                            .join())
                    .isEqualTo(Map.of(
                            "results", Collections.nCopies(size, Problem.of(ErrorCode.INVALID_INPUT, "refused"))));
        }
    }

    private static ResultCharge createCharge(long limitBytes) {
        return new ResultCharge(new BufferBudget(limitBytes, Duration.ZERO));
    }

    /** Each element is its index. */
    private static Batch<String> createBatch(int size) {
        return createBatch(IntStream.range(0, size).mapToObj(String::valueOf));
    }

    private static Batch<String> createBatch(Stream<String> elements) {
        String json = elements.map("\"%s\""::formatted).collect(Collectors.joining(", ", "{\"events\": [", "]}"));
        ByteWriter body = new ByteWriter().writeBytes(json.getBytes(StandardCharsets.UTF_8));
        return new Batch<>(body, "events", reader -> reader.readString("result"));
    }

    /** Each of {@code results} is {@code applied} or the name of an error code. */
    private static Object runBatch(String... results) {
        return createBatch(Stream.of(results))
                .callForEach(
                        result -> result.equals("applied")
                                ? CompletableFuture.completedFuture(result)
                                : CompletableFuture.failedFuture(
                                        new VelocityException(ErrorCode.valueOf(result), "refused")),
                        createCharge(1 << 20))
                .join();
    }
}
