package com.nivaro.velocity.client;

/** The result of a read, with its freshness. */
public interface ReadAnswer extends Answer {
    /** The cluster time, in epoch milliseconds, at which windows end. */
    long asOf();

    /** False only if the answer reflects everything that was acknowledged before the read was sent. */
    boolean stale();

    /** If {@link #stale}, the answer reflects everything acknowledged this long before it was computed. */
    long stalenessMillis();

    /** The node that answered. */
    int nodeId();
}
