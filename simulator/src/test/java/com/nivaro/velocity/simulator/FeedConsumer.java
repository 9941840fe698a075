package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.simulator.history.Operation.ReadFeed;
import com.nivaro.velocity.simulator.history.Response.FeedPage;
import com.nivaro.velocity.simulator.history.Response.Outcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the outcome feed of partition 0 with the cursor of the Java client, which it stores as text. */
final class FeedConsumer {
    private final Scenario scenario;
    private final boolean keepsMarks;
    private @Nullable String cursorText;

    /** Unless {@code keepsMarks}, the cursor is one of release 0.3.0. */
    FeedConsumer(Scenario scenario, boolean keepsMarks) {
        this.scenario = scenario;
        this.keepsMarks = keepsMarks;
    }

    List<Outcome> readToEnd(int nodeId) {
        return readPage(Integer.MAX_VALUE, nodeId);
    }

    /** Returns up to {@code limit} outcomes after the cursor, and advances it. */
    List<Outcome> readPage(int limit, int nodeId) {
        OutcomeCursor cursor = OutcomeCursor.parse(cursorText, "transactions", Timeline.CURRENT_CLUSTER);
        var read = new ReadFeed(scenario.findKey(0), 0);
        var page = (FeedPage)
                scenario.awaitResponse(callback -> scenario.simulation.clients.execute(read, nodeId, callback));
        assertThat(page.outcomes()).as("the whole feed is one page").hasSizeLessThan(Limits.MAX_OUTCOME_FEED_COUNT);
        List<Outcome> outcomes = page.outcomes().stream()
                .skip(cursor.getConsumedCount(0, page.history()))
                .limit(limit)
                .toList();
        OutcomeCursor next = cursor.advance(Map.of(0, (long) outcomes.size()), Map.of(0, page.history()));
        cursorText = (keepsMarks ? next : next.withoutMarks()).toString();
        return outcomes;
    }
}
