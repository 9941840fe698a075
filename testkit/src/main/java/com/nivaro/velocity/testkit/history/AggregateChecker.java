package com.nivaro.velocity.testkit.history;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;

/**
 * Compares the answers of one key name with the model: the count and spend of the key's events that are at or before
 * the reflected offset of their partition, and whose time is greater than {@code as_of} minus the window. The expected
 * values are accumulated per partition, which bounds the memory of the check.
 */
final class AggregateChecker {
    private final EventTable events;
    private final IntUnaryOperator keyOfEvent;
    private final AnswerTable answers;
    private final long windowMillis;
    private final OrderChecker orderChecker;
    private final Map<Integer, int[]> answerRowsByKey = new HashMap<>();
    private final AtomicLongArray expectedCounts;
    private final AtomicLongArray expectedSpends;
    private final long minTimeMillis;
    private final long maxTimeMillis;

    AggregateChecker(
            EventTable events,
            IntUnaryOperator keyOfEvent,
            AnswerTable answers,
            long windowMillis,
            OrderChecker orderChecker) {
        this.events = events;
        this.keyOfEvent = keyOfEvent;
        this.answers = answers;
        this.windowMillis = windowMillis;
        this.orderChecker = orderChecker;
        Rows.forEachGroup(
                answers.streamRows().toArray(),
                answers::getKey,
                rows -> answerRowsByKey.put(answers.getKey(rows[0]), rows));
        expectedCounts = new AtomicLongArray(answers.getRowCount());
        expectedSpends = new AtomicLongArray(answers.getRowCount());
        LongSummaryStatistics times =
                events.streamRows().parallel().mapToLong(events::getTimeMillis).summaryStatistics();
        maxTimeMillis = times.getCount() == 0 ? 0 : times.getMax();
        // No answer covers an earlier event, and months of history would need too many slots.
        long firstEdgeMillis = answers.streamRows()
                .mapToLong(row -> answers.getAsOfMillis(row) - windowMillis)
                .min()
                .orElse(maxTimeMillis);
        minTimeMillis = Math.min(maxTimeMillis, Math.max(times.getMin(), firstEdgeMillis));
    }

    /** Adds the acknowledged events of one partition to the expected values. Thread-safe. */
    void addPartition(int partition, int[] eventRows) {
        TimeSums counts = new TimeSums(minTimeMillis, maxTimeMillis);
        TimeSums spends = new TimeSums(minTimeMillis, maxTimeMillis);
        int[] rowsWithAnswers = Arrays.stream(eventRows)
                .filter(row -> answerRowsByKey.containsKey(keyOfEvent.applyAsInt(row)))
                .toArray();
        Rows.forEachGroup(
                rowsWithAnswers, keyOfEvent::applyAsInt, rows -> addEventsOfKey(partition, rows, counts, spends));
    }

    private void addEventsOfKey(int partition, int[] unsortedEventRows, TimeSums counts, TimeSums spends) {
        WriteSequence sequence = new WriteSequence(events, unsortedEventRows);
        int[] eventRows = sequence.getRows();
        int[] answerRows = Objects.requireNonNull(answerRowsByKey.get(keyOfEvent.applyAsInt(eventRows[0])));
        int addedCount = 0;
        for (int row : Rows.sortRows(answerRows, answerRow -> answers.getReflectedOffset(answerRow, partition))) {
            long offset = answers.getReflectedOffset(row, partition);
            while (addedCount < eventRows.length && events.getOffset(eventRows[addedCount]) <= offset) {
                addToSums(eventRows[addedCount++], 1, counts, spends);
            }
            if (addedCount < eventRows.length) {
                orderChecker.checkTokenIsReflected(answers, row, events, eventRows[addedCount]);
            }
            long lowerEdgeMillis = answers.getAsOfMillis(row) - windowMillis;
            expectedCounts.addAndGet(row, counts.getSumAfter(lowerEdgeMillis));
            expectedSpends.addAndGet(row, spends.getSumAfter(lowerEdgeMillis));
            orderChecker.checkFreshness(answers, row, partition, sequence, offset);
        }
        for (int index = 0; index < addedCount; index++) {
            addToSums(eventRows[index], -1, counts, spends);
        }
    }

    private void addToSums(int eventRow, long sign, TimeSums counts, TimeSums spends) {
        long timeMillis = events.getTimeMillis(eventRow);
        if (timeMillis >= minTimeMillis) {
            counts.add(timeMillis, sign);
            spends.add(timeMillis, sign * events.getAmount(eventRow));
        }
    }

    /** Checks every answer, once all partitions have been added. A key with an unresolved event has no exact model. */
    void checkAnswers(ViolationLog violations) {
        BitSet unresolvedKeys = new BitSet();
        events.streamRows()
                .parallel()
                .filter(events::isUnresolved)
                .map(keyOfEvent)
                .forEachOrdered(unresolvedKeys::set);
        answerRowsByKey.values().parallelStream().forEach(rows -> orderChecker.checkPositionsOfKey(answers, rows));
        answers.streamRows().parallel().forEach(row -> {
            orderChecker.checkBounds(answers, row);
            AggregateAnswer answer = answers.getAnswer(row);
            if ((answer.count() != expectedCounts.get(row) || answer.spend() != expectedSpends.get(row))
                    && !unresolvedKeys.get(answer.key())) {
                violations.add(
                        ViolationKind.WRONG_AGGREGATES,
                        () -> "%s, but the model has count=%s, spend=%s"
                                .formatted(
                                        answers.describeAnswer(row), expectedCounts.get(row), expectedSpends.get(row)));
            }
        });
    }
}
