package com.nivaro.velocity.testkit.history;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The record of one run. It must contain every event of each key for which it has an answer, and every refund of each
 * charge. Any thread may record; {@link #check} runs once, after recording has ended.
 */
public final class History implements AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private final ViolationLog violations = new ViolationLog();

    private final KeyNames names;
    private final EventTable events;
    private final RefundTable refunds;
    private final AnswerTable cardAnswers;
    private final AnswerTable merchantAnswers;
    private volatile HistoryOptions options;

    public History(HistoryOptions options, KeyNames names) {
        this.options = options;
        this.names = names;
        events = new EventTable(arena, names, violations);
        refunds = new RefundTable(arena, names, violations);
        cardAnswers = new AnswerTable(arena, 0, card -> "card=" + names.getCardNumber(card));
        merchantAnswers = new AnswerTable(
                arena, options.partitionCount(), merchant -> "merchant=" + names.getMerchantId(merchant));
    }

    /** Sets {@link HistoryOptions#originMillis}, which is known only after a preload. Call it before the first answer is added. */
    public synchronized void setOriginMillis(long originMillis) {
        options = new HistoryOptions(
                options.partitionCount(), options.windowMillis(), originMillis, options.maxClockSkewMillis());
    }

    public History createEmptyCopy() {
        return new History(options, names);
    }

    public EventTable getEvents() {
        return events;
    }

    public RefundTable getRefunds() {
        return refunds;
    }

    public ViolationLog getViolations() {
        return violations;
    }

    public void addCardAnswer(AggregateAnswer answer) {
        cardAnswers.addAnswer(answer);
    }

    /** Adds an answer that reflects each partition through its offset in {@code offsetBySource}, or not at all. */
    public void addMerchantAnswer(AggregateAnswer answer, Map<Integer, Long> offsetBySource) {
        addMerchantAnswer(answer, offsetBySource, List.of());
    }

    /** Adds an answer that is partial if it names {@code missingSources}. */
    public void addMerchantAnswer(
            AggregateAnswer answer, Map<Integer, Long> offsetBySource, List<Integer> missingSources) {
        int row = merchantAnswers.addAnswer(answer);
        merchantAnswers.setMissingSources(row, missingSources);
        offsetBySource.forEach((source, offset) -> merchantAnswers.setSourceOffset(row, source, offset));
    }

    public int getCardAnswerCount() {
        return cardAnswers.getRowCount();
    }

    public int getMerchantAnswerCount() {
        return merchantAnswers.getRowCount();
    }

    /** Allocates memory ahead of the recording threads. */
    public void reserveRows() {
        events.table.reserveRows();
        refunds.table.reserveRows();
        cardAnswers.reserveRows();
        merchantAnswers.reserveRows();
    }

    public long getByteCount() {
        return events.table.getByteCount()
                + refunds.table.getByteCount()
                + cardAnswers.getByteCount()
                + merchantAnswers.getByteCount();
    }

    /** Checks the whole history in O(n log n), and adds what it finds to {@link #getViolations}. */
    public void check() {
        checkOrderAndAggregates();
        checkRefunds();
    }

    /** The part of {@link #check} that can run while the stored charges and the outcome feed are still being recorded. */
    public void checkOrderAndAggregates() {
        for (WriteTable writes : List.of(events, refunds)) {
            writes.streamRows().parallel().forEach(row -> {
                if (writes.isUnresolved(row)) {
                    violations.add(ViolationKind.UNVERIFIED, () -> writes.describeWrite(row));
                } else if (writes.isAcknowledged(row)) {
                    writes.checkEffect(row, "acknowledged");
                }
            });
        }

        OrderChecker orderChecker = new OrderChecker(options, violations);
        List<AggregateChecker> aggregateCheckers = List.of(
                new AggregateChecker(events, events::getCard, cardAnswers, options.windowMillis(), orderChecker),
                new AggregateChecker(
                        events, events::getMerchant, merchantAnswers, options.windowMillis(), orderChecker));
        int[][] eventRows = splitAcknowledgedRows(events);
        int[][] refundRows = splitAcknowledgedRows(refunds);
        int[][] cardAnswerRows =
                Rows.splitByPartition(cardAnswers.streamRows(), cardAnswers::getPartition, options.partitionCount());
        IntStream.range(0, options.partitionCount()).parallel().forEach(partition -> {
            List<WriteSequence> sequences = List.of(
                    new WriteSequence(events, eventRows[partition]), new WriteSequence(refunds, refundRows[partition]));
            for (WriteSequence sequence : sequences) {
                sequences.forEach(subjects -> orderChecker.checkWrites(subjects, sequence));
                for (int row : cardAnswerRows[partition]) {
                    orderChecker.checkFreshness(cardAnswers, row, partition, sequence, cardAnswers.getOffset(row));
                }
            }
            for (AggregateChecker checker : aggregateCheckers) {
                checker.addPartition(partition, eventRows[partition]);
            }
        });
        aggregateCheckers.forEach(checker -> checker.checkAnswers(violations));
    }

    /** The rest of {@link #check}. */
    public void checkRefunds() {
        new RefundChecker(refunds, violations).checkRefunds();
    }

    /** Checks the verdicts of the cards whose events are all recorded, each with {@link EventTable#recordVerdict}. */
    public void checkApprovals(IntPredicate isVerifiedCard, long dailyLimit) {
        int[] rows = events.streamRows()
                .parallel()
                .filter(row -> isVerifiedCard.test(events.getCard(row)))
                .toArray();
        Rows.forEachGroup(rows, events::getCard, new ApprovalChecker(events, dailyLimit, violations)::checkCard);
    }

    private int[][] splitAcknowledgedRows(WriteTable writes) {
        return Rows.splitByPartition(
                writes.streamRows().filter(writes::isAcknowledged), writes::getPartition, options.partitionCount());
    }

    @Override
    public void close() {
        arena.close();
    }
}
