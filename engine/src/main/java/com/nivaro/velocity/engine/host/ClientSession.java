package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** One client connection, as a shard sees it. */
public interface ClientSession {
    /** Returns the buffer for whole response frames. The host sends it after the poll; a closed session discards it. */
    ByteWriter getResponseBuffer();

    /** Returns whether no response can reach the client any more. */
    default boolean isClosed() {
        return false;
    }

    /**
     * Reports that a request has been logged. Returns true if another replica answers it; the shard then writes no
     * response.
     */
    default boolean tryDelegateAnswer(long requestId, long entryIndex, int commandIndex) {
        return false;
    }
}
