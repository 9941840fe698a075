package com.nivaro.velocity.simulator.history;

/**
 * One request and its response. The times are those at the node, which are the tightest that any client could observe.
 *
 * @param sentNanos when the request reached the node
 * @param answeredNanos when the response left it
 */
public record Exchange(Operation operation, int nodeId, long sentNanos, long answeredNanos, Response response) {}
