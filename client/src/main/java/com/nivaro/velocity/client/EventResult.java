package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading a stored event.
 *
 * @param event null if there is no such event at {@code position}
 */
public record EventResult(
        @Nullable StoredEvent event,
        long asOf,
        Position position,
        boolean stale,
        long stalenessMillis,
        int nodeId,
        UUID clusterId)
        implements ReadAnswer {}
