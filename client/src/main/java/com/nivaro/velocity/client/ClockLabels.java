package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ClockDifferences;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Marks the answers for a caller whose wall clock differs from cluster time ({@link ClockDifferences}). It is public for
 * the HTTP gateway, and applications do not use it.
 */
public final class ClockLabels {
    private ClockLabels() {}

    /** Names every aggregate as incomplete, and makes the staleness one by the caller's clock. */
    @SuppressWarnings("unchecked")
    public static <T> T labelAnswer(T answer, long differenceMillis) {
        if (answer instanceof AppendResult result) {
            return (T) labelAppend(result, differenceMillis);
        }
        return answer instanceof ReadAnswer result ? (T) labelRead(result, differenceMillis) : answer;
    }

    /** Returns whether {@code event} names a decision, which a caller with a clock difference must not have made. */
    public static boolean isGuarded(Event event) {
        return event.getGuard() != null;
    }

    /** Returns what {@link ClockDifferences#inferDifference} makes of a refusal of {@code event}. */
    public static long inferDifference(VelocityException refusal, Event event, long callerMillis) {
        return event.hasTime() ? ClockDifferences.inferDifference(refusal, event.getTimeMillis(), callerMillis) : 0;
    }

    private static AppendResult labelAppend(AppendResult result, long differenceMillis) {
        Map<String, ReadResult> included = new LinkedHashMap<>(result.included());
        included.replaceAll((name, read) -> labelAnswer(read, differenceMillis));
        Map<String, KeyFeatures> features = new LinkedHashMap<>(result.features());
        features.replaceAll((name, key) -> new KeyFeatures(
                key.aggregates().markAllIncomplete(),
                key.position(),
                key.asOf(),
                key.stale(),
                key.stalenessMillis() + (key.stale() ? Math.max(0, differenceMillis) : 0)));
        return new AppendResult(
                result.aggregates().markAllIncomplete(),
                result.asOf(),
                result.position(),
                result.originalPosition(),
                Collections.unmodifiableMap(included),
                result.missing(),
                result.decision(),
                result.clusterId(),
                Collections.unmodifiableMap(features));
    }

    private static ReadAnswer labelRead(ReadAnswer answer, long differenceMillis) {
        long stalenessMillis = answer.stalenessMillis() + (answer.stale() ? Math.max(0, differenceMillis) : 0);
        if (answer instanceof ReadResult result) {
            return new ReadResult(
                    result.aggregates().markAllIncomplete(),
                    result.sources(),
                    result.asOf(),
                    result.position(),
                    result.stale(),
                    stalenessMillis,
                    result.nodeId(),
                    result.clusterId(),
                    result.missingSources());
        }
        if (answer instanceof EventResult result) {
            return new EventResult(
                    result.event(),
                    result.asOf(),
                    result.position(),
                    result.stale(),
                    stalenessMillis,
                    result.nodeId(),
                    result.clusterId());
        }
        if (answer instanceof EventPage page) {
            return new EventPage(
                    page.events(),
                    page.cursor(),
                    page.asOf(),
                    page.position(),
                    page.stale(),
                    stalenessMillis,
                    page.nodeId(),
                    page.clusterId());
        }
        StateResult result = (StateResult) answer;
        return new StateResult(
                result.state(),
                result.asOf(),
                result.position(),
                result.stale(),
                stalenessMillis,
                result.nodeId(),
                result.clusterId());
    }
}
