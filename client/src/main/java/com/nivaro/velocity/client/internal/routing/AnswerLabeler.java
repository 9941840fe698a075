package com.nivaro.velocity.client.internal.routing;

/** Marks an answer from a node whose cluster time differs from this machine's wall clock. */
public interface AnswerLabeler {
    <T> T labelAnswer(T answer, long differenceMillis);
}
