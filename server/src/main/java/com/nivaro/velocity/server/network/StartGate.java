package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.network.peer.NodeHello;
import org.jspecify.annotations.Nullable;

/**
 * Answers the binary port while the node recovers its data, which can take minutes. Peers and the operator then see a
 * starting node, and not a lost one. Thread-safe.
 */
public final class StartGate implements ConnectionRouter {
    private final int nodeId;
    private volatile @Nullable ConnectionRouter router;

    public StartGate(int nodeId) {
        this.nodeId = nodeId;
    }

    /** Passes all later connections to {@code nodeRouter}. */
    public void open(ConnectionRouter nodeRouter) {
        router = nodeRouter;
    }

    @Override
    public void routeConnection(Hello hello, ByteReader rest, IncomingConnection connection) {
        ConnectionRouter current = router;
        if (current != null) {
            current.routeConnection(hello, rest, connection);
            return;
        }
        if (hello.role() == Hello.Role.PEER) {
            // A node of another cluster must not take this one for its running peer.
            connection.authenticateNode(hello, rest);
        }
        connection.sendRefusal(NodeHello.createStartRefusal(nodeId));
    }
}
