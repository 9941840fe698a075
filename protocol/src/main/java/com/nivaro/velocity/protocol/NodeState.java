package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Locale;

/** Whether replicas may be placed on a node. */
public enum NodeState {
    ACTIVE,
    /** Gets no new replicas, and its replicas move to the other nodes of its zone. */
    DRAINING;

    static NodeState read(ByteReader reader) {
        return reader.readBoolean() ? DRAINING : ACTIVE;
    }

    void write(ByteWriter writer) {
        writer.writeBoolean(this == DRAINING);
    }

    /** Returns the name used in JSON and in the docs. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
