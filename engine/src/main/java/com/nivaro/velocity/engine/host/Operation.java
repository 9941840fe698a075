package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.frame.FrameType;

/** The kinds of request that are counted and timed separately. */
public enum Operation {
    APPEND,
    BIND,
    DECIDE,
    READ_AGGREGATES,
    READ_EVENT,
    READ_STATE,
    READ_OUTCOME,
    READ_OUTCOME_FEED,
    LIST_EVENTS,
    /** Pings, status and operator requests. */
    OTHER;

    public static Operation fromFrameType(FrameType type) {
        return switch (type) {
            case APPEND, APPEND_WITH_OUTCOME -> APPEND;
            case BIND -> BIND;
            case DECIDE, CHECKED_DECIDE -> DECIDE;
            case READ_AGGREGATES -> READ_AGGREGATES;
            case READ_EVENT -> READ_EVENT;
            case READ_STATE -> READ_STATE;
            case READ_BINDING, READ_OUTCOME -> READ_OUTCOME;
            case READ_OUTCOME_FEED -> READ_OUTCOME_FEED;
            case LIST_EVENTS -> LIST_EVENTS;
            default -> OTHER;
        };
    }
}
