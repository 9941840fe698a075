package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Limits the schema that creates a cluster, which comes from a file and not in a request. The metadata state holds it,
 * and an outcome's record can hold all its defaults. Both have at most 4 MiB.
 */
final class FirstSchemaLimit {
    private static final int MAX_STORED_BYTES = 3 << 20;

    private FirstSchemaLimit() {}

    static void requireWithinLimit(Schema schema, int nodeId) {
        ByteWriter stored = new ByteWriter();
        schema.getSource().write(stored);
        if (stored.getSize() > MAX_STORED_BYTES) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "the schema file of node %s has %s bytes with its compiled form, above the limit of %s; shorten it and restart the node"
                            .formatted(nodeId, stored.getSize(), MAX_STORED_BYTES));
        }
    }
}
