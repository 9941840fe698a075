package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.ErrorCode;

/** Receives a shard's measurements, on its thread. No method is called for every successful request, or may block. */
public interface ShardObserver {
    ShardObserver NONE = new ShardObserver() {};

    /** Reports the requests that have arrived since the previous call for {@code operation}. */
    default void addRequests(Operation operation, long requestCount) {}

    /** Reports the time from a request's arrival to its response. The sample stands for {@code weight} requests. */
    default void addLatencySample(Operation operation, long latencyNanos, long weight) {}

    /** Reports the secondary keys of the feature sets that were answered since the previous call for {@code result}. */
    default void addKeyQueries(KeyQueryResult result, long keyCount) {}

    default void addRefusal(ErrorCode code) {}

    default void addWonElection() {}

    default void addWrittenCheckpoint(long durationNanos) {}

    default void addFetchedCheckpoint() {}

    /** Reports that this replica's state differs from another's, of which either can be the wrong one. */
    default void addDigestMismatch(int partition) {}
}
