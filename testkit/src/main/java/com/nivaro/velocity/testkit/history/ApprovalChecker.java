package com.nivaro.velocity.testkit.history;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Replays the guarded appends of each card in log order, and compares each verdict with a limit per UTC day. */
final class ApprovalChecker {
    private final EventTable events;
    private final long dailyLimit;
    private final ViolationLog violations;

    ApprovalChecker(EventTable events, long dailyLimit, ViolationLog violations) {
        this.events = events;
        this.dailyLimit = dailyLimit;
        this.violations = violations;
    }

    /** {@code rows} are all events of one card. One that is unresolved leaves the card without an exact model. */
    void checkCard(int[] rows) {
        if (Arrays.stream(rows).anyMatch(events::isUnresolved)) {
            return;
        }
        Map<Long, Long> approvedSpendByDay = new HashMap<>();
        for (int row :
                Rows.sortRows(Arrays.stream(rows).filter(events::isAcknowledged).toArray(), events::getOffset)) {
            long day = TimeUnit.MILLISECONDS.toDays(events.getTimeMillis(row));
            long approvedSpend = approvedSpendByDay.getOrDefault(day, 0L);
            boolean isApproved = events.isApproved(row);
            if (events.hasVerdict(row) && isApproved != (approvedSpend + events.getAmount(row) <= dailyLimit)) {
                violations.add(
                        isApproved ? ViolationKind.UNJUSTIFIED_APPROVAL : ViolationKind.UNJUSTIFIED_DECLINE,
                        () -> "%s had approved=%s, while the day's earlier approvals add up to %s of daily_limit=%s"
                                .formatted(events.describeWrite(row), isApproved, approvedSpend, dailyLimit));
            }
            approvedSpendByDay.put(day, approvedSpend + (events.isDeclined(row) ? 0 : events.getAmount(row)));
        }
    }
}
