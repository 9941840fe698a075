package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import org.jspecify.annotations.Nullable;

/** Which answers a read accepts. */
public interface ReadConstraints {
    /** Any replica may answer, once it reflects everything acknowledged before the read. */
    ReadConstraints CURRENT = new Fixed(0, null, NodeAddress.NO_NODE);

    /** The constraints of the client's own reads. */
    record Fixed(long maxStalenessMillis, @Nullable Token minPosition, int pinnedNodeId) implements ReadConstraints {
        @Override
        public boolean allowPartial() {
            return false;
        }
    }

    long maxStalenessMillis();

    @Nullable
    Token minPosition();

    int pinnedNodeId();

    boolean allowPartial();
}
