package com.nivaro.velocity.client;

import java.util.List;

/**
 * A part of a stream's outcome feed.
 *
 * @param outcomes in order per partition; empty only if the cursor has reached the end of every partition
 * @param cursor continues after {@code outcomes}; store it once they are processed
 * @param expiredCount how many outcomes {@code cursor} has passed because they expired or were erased unread; 0 after
 *     an earlier cursor, unless the read had {@link ReadOptions#withExpiredSkipped}
 * @param erased the decisions on events and keys among those; empty unless the read had {@link ReadOptions#withErasedSkipped}.
 *     A page without {@code outcomes} can have them too
 */
public record OutcomePage(List<DecisionResult> outcomes, String cursor, long expiredCount, List<ErasedOutcome> erased) {
    /** Creates a page that has passed no erased decision. */
    public OutcomePage(List<DecisionResult> outcomes, String cursor, long expiredCount) {
        this(outcomes, cursor, expiredCount, List.of());
    }

    /** Creates a page that has passed no expired outcome. */
    public OutcomePage(List<DecisionResult> outcomes, String cursor) {
        this(outcomes, cursor, 0);
    }
}
