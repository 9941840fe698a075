package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.ReadConstraints;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Options of a read. Start from {@link #DEFAULTS}, which reflects everything acknowledged before the call.
 *
 * @param maxStalenessMillis above 0, a replica that was current this recently answers alone and labels its answer stale
 * @param minPosition the answer reflects at least this token, or the read fails
 * @param listSources whether an answer for a secondary key lists the source offsets that it reflects
 * @param timeout null for the client's timeout
 * @param pinnedNodeId the only node to ask, with no hedging; {@link NodeAddress#NO_NODE} lets the client choose
 * @param allowPartial whether a read of a secondary key is answered without the source partitions that are unavailable;
 *     see {@link ReadResult#missingSources}
 * @param skipExpired whether a page of the outcome feed may pass outcomes that have expired since the cursor; see {@link
 *     OutcomePage#expiredCount}
 * @param skipErased whether it may also pass erased decisions; see {@link #withErasedSkipped}
 */
public record ReadOptions(
        long maxStalenessMillis,
        @Nullable Token minPosition,
        boolean listSources,
        @Nullable Duration timeout,
        int pinnedNodeId,
        boolean allowPartial,
        boolean skipExpired,
        boolean skipErased)
        implements ReadConstraints {
    public static final ReadOptions DEFAULTS = new ReadOptions(0, null, false, null, NodeAddress.NO_NODE);

    /** Accepts any staleness, so that only {@code minPosition} constrains the answer. About 35,000 years. */
    public static final long UNLIMITED_STALENESS_MILLIS = 1L << 50;

    public ReadOptions {
        if (maxStalenessMillis < 0) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "max_staleness_ms=%s is below the minimum of 0".formatted(maxStalenessMillis));
        }
        maxStalenessMillis = Math.min(maxStalenessMillis, UNLIMITED_STALENESS_MILLIS);
    }

    /** Creates options that pass no expired outcome. */
    public ReadOptions(
            long maxStalenessMillis,
            @Nullable Token minPosition,
            boolean listSources,
            @Nullable Duration timeout,
            int pinnedNodeId,
            boolean allowPartial) {
        this(maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, allowPartial, false);
    }

    /** Creates options that pass no erased decision. */
    public ReadOptions(
            long maxStalenessMillis,
            @Nullable Token minPosition,
            boolean listSources,
            @Nullable Duration timeout,
            int pinnedNodeId,
            boolean allowPartial,
            boolean skipExpired) {
        this(maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, allowPartial, skipExpired, false);
    }

    /** Creates options that need every source. */
    public ReadOptions(
            long maxStalenessMillis,
            @Nullable Token minPosition,
            boolean listSources,
            @Nullable Duration timeout,
            int pinnedNodeId) {
        this(maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, false, false);
    }

    public ReadOptions withMaxStaleness(Duration maxStaleness) {
        return withMaxStalenessMillis(TimeUnit.MILLISECONDS.convert(maxStaleness));
    }

    public ReadOptions withMaxStalenessMillis(long millis) {
        return new ReadOptions(
                millis, minPosition, listSources, timeout, pinnedNodeId, allowPartial, skipExpired, skipErased);
    }

    /** Adds {@code token} to the minimum positions that are already set. */
    public ReadOptions withMinPosition(Token token) {
        Token merged = minPosition == null ? token : minPosition.combine(token);
        return new ReadOptions(
                maxStalenessMillis, merged, listSources, timeout, pinnedNodeId, allowPartial, skipExpired, skipErased);
    }

    public ReadOptions withSources() {
        return new ReadOptions(
                maxStalenessMillis, minPosition, true, timeout, pinnedNodeId, allowPartial, skipExpired, skipErased);
    }

    public ReadOptions withTimeout(Duration requestTimeout) {
        return new ReadOptions(
                maxStalenessMillis,
                minPosition,
                listSources,
                requestTimeout,
                pinnedNodeId,
                allowPartial,
                skipExpired,
                skipErased);
    }

    public ReadOptions withPinnedNode(int nodeId) {
        return new ReadOptions(
                maxStalenessMillis, minPosition, listSources, timeout, nodeId, allowPartial, skipExpired, skipErased);
    }

    /** Accepts an answer for a secondary key that names {@linkplain ReadResult#missingSources missing sources}. */
    public ReadOptions withPartialAllowed() {
        return new ReadOptions(
                maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, true, skipExpired, skipErased);
    }

    /** Accepts a page of the outcome feed that passes {@linkplain OutcomePage#expiredCount expired outcomes}. */
    public ReadOptions withExpiredSkipped() {
        return new ReadOptions(
                maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, allowPartial, true, skipErased);
    }

    /** Like {@link #withExpiredSkipped}, and also passes the decisions on events and keys that were erased unread. */
    public ReadOptions withErasedSkipped() {
        return new ReadOptions(
                maxStalenessMillis, minPosition, listSources, timeout, pinnedNodeId, allowPartial, true, true);
    }
}
