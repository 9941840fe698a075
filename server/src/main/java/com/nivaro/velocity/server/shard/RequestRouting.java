package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.threads.ProcessPauses;
import java.util.function.LongSupplier;

/** Passes each authorized request to its shard, unless it first needs the node's router. Confined to one shard's thread. */
final class RequestRouting {
    private final NetworkContext context;
    private final LongSupplier announcedSchemaVersion;
    private final FencingBarrier barrier = new FencingBarrier();
    private final RouterCall.Budget unroutedBudget = new RouterCall.Budget(
            "too many requests wait for the node to route them; a credential with hash_key avoids that");
    private final RouterCall.Budget checkBudget =
            new RouterCall.Budget("too many decisions wait for a lookup by the node");

    RequestRouting(NetworkContext context, LongSupplier announcedSchemaVersion) {
        ProcessPauses.startThread();
        this.context = context;
        this.announcedSchemaVersion = announcedSchemaVersion;
    }

    /** Keeps no reference to {@code header} or {@code body}. */
    void routeRequest(ClientConnection connection, RequestHeader header, ByteReader body) {
        if (header.isUnrouted()) {
            new UnroutedCall(context, announcedSchemaVersion, unroutedBudget, connection, header).start(body);
        } else if (BindingCheck.isNeeded(context, connection, header)) {
            new BindingCheck(context, barrier, announcedSchemaVersion.getAsLong(), checkBudget, connection, header)
                    .start(body);
        } else {
            connection.getShard().receiveRequest(connection, header, body);
        }
    }
}
