package com.nivaro.velocity.testkit.history;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/**
 * Compares the answers of one key name with the model: the count and spend of the key's events that are at or before
 * the reflected offset of their partition, and whose time is greater than {@code as_of} minus the window. The expected
 * values are accumulated one partition at a time, which bounds the memory of the check.
 */
final class AggregateChecker {
    private final EventTable events;
    private final IntUnaryOperator keyOfEvent;
    private final AnswerTable answers;
    private final long windowMillis;
    private final OrderChecker orderChecker;
    private final Map<Integer, int[]> answerRowsByKey = new HashMap<>();
    private final long[] expectedCounts;
    private final long[] expectedSpends;
    private final TimeSums counts;
    private final TimeSums spends;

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
        expectedCounts = new long[answers.getRowCount()];
        expectedSpends = new long[answers.getRowCount()];
        LongSummaryStatistics times =
                events.streamRows().mapToLong(events::getTimeMillis).summaryStatistics();
        long minTimeMillis = times.getCount() == 0 ? 0 : times.getMin();
        long maxTimeMillis = times.getCount() == 0 ? 0 : times.getMax();
        counts = new TimeSums(minTimeMillis, maxTimeMillis);
        spends = new TimeSums(minTimeMillis, maxTimeMillis);
    }

    /** Adds the acknowledged events of one partition to the expected values. */
    void addPartition(int partition, int[] eventRows) {
        int[] rowsWithAnswers = Arrays.stream(eventRows)
                .filter(row -> answerRowsByKey.containsKey(keyOfEvent.applyAsInt(row)))
                .toArray();
        Rows.forEachGroup(rowsWithAnswers, keyOfEvent::applyAsInt, rows -> addEventsOfKey(partition, rows));
    }

    private void addEventsOfKey(int partition, int[] unsortedEventRows) {
        WriteSequence sequence = new WriteSequence(events, unsortedEventRows);
        int[] eventRows = sequence.getRows();
        int[] answerRows = Objects.requireNonNull(answerRowsByKey.get(keyOfEvent.applyAsInt(eventRows[0])));
        int addedCount = 0;
        for (int row : Rows.sortRows(answerRows, answerRow -> answers.getReflectedOffset(answerRow, partition))) {
            long offset = answers.getReflectedOffset(row, partition);
            while (addedCount < eventRows.length && events.getOffset(eventRows[addedCount]) <= offset) {
                addToSums(eventRows[addedCount++], 1);
            }
            long lowerEdgeMillis = answers.getAnswer(row).asOfMillis() - windowMillis;
            expectedCounts[row] += counts.getSumAfter(lowerEdgeMillis);
            expectedSpends[row] += spends.getSumAfter(lowerEdgeMillis);
            orderChecker.checkFreshness(answers, row, sequence, offset);
        }
        for (int index = 0; index < addedCount; index++) {
            addToSums(eventRows[index], -1);
        }
    }

    private void addToSums(int eventRow, long sign) {
        long timeMillis = events.getTimeMillis(eventRow);
        counts.add(timeMillis, sign);
        spends.add(timeMillis, sign * events.getAmount(eventRow));
    }

    /** Checks every answer, once all partitions have been added. A key with an unresolved event has no exact model. */
    void checkAnswers(ViolationLog violations) {
        BitSet unresolvedKeys = new BitSet();
        events.streamRows().filter(events::isUnresolved).map(keyOfEvent).forEach(unresolvedKeys::set);
        answerRowsByKey.values().forEach(rows -> orderChecker.checkPositionsOfKey(answers, rows));
        answers.streamRows().forEach(row -> {
            orderChecker.checkBounds(answers, row);
            AggregateAnswer answer = answers.getAnswer(row);
            if ((answer.count() != expectedCounts[row] || answer.spend() != expectedSpends[row])
                    && !unresolvedKeys.get(answer.key())) {
                violations.add(
                        ViolationKind.WRONG_AGGREGATES,
                        () -> "%s, but the model has count=%d, spend=%d"
                                .formatted(answers.describeAnswer(row), expectedCounts[row], expectedSpends[row]));
            }
        });
    }
}
