package com.nivaro.velocity.testkit.report;

/**
 * What clients observed between two calls of {@code LoadRun#finishInterval}.
 *
 * @param longestGapMs the longest time in which some partition acknowledged no authorization
 * @param lateCount requests of all kinds that ended after their latency limit or failed
 * @param errorCount requests that failed
 * @param stalledCount requests that ended after {@link SeriesRecorder#STALL_MILLIS} or more
 * @param requestCount requests that ended
 */
public record LoadInterval(
        double longestGapMs, long lateCount, long errorCount, long stalledCount, long requestCount) {}
