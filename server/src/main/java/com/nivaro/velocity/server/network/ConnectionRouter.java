package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.Hello;

/** Decides what becomes of a connection to the binary port. Called on the acceptor's thread. */
public interface ConnectionRouter {
    /** {@code rest} follows {@code hello} in its frame. A {@code VelocityException} is logged, and sent as the answer. */
    void routeConnection(Hello hello, ByteReader rest, IncomingConnection connection);
}
