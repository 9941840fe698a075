package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Events of one primary key at exactly {@code position}, last appended first.
 *
 * @param events can be fewer than the limit, or none, although more follow
 * @param cursor continues after {@code events}; null only on the last page
 */
public record EventPage(
        List<ListedEvent> events,
        @Nullable String cursor,
        long asOf,
        Position position,
        boolean stale,
        long stalenessMillis,
        int nodeId,
        UUID clusterId)
        implements ReadAnswer {}
