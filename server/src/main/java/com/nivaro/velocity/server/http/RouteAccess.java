package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.security.Principal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.net.SocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Declares what each route requires, and checks it. The embedded client has every role, so no request may reach it
 * unchecked. Thread-safe.
 */
final class RouteAccess {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int STREAM_SEGMENT_INDEX = 3;

    private final NodeSecurity security;

    RouteAccess(NodeSecurity security) {
        this.security = security;
    }

    static Access getAccess(Route route) {
        return switch (route) {
            // Load balancers and orchestrators probe without credentials, and learn one bit.
            case HEALTH, READINESS -> Access.PUBLIC;
            // A browser cannot send a credential for the page itself, which is static and holds nothing of the cluster.
            case STATUS_PAGE -> Access.PUBLIC;
            case OPENAPI -> Access.AUTHENTICATED;
            case APPEND, APPEND_BATCH -> Access.APPEND_TO_STREAM;
            case READ_KEY, READ_KEYS, READ_EVENT, READ_STATE, READ_OUTCOMES -> Access.READ_STREAM;
            case LIST_EVENTS -> Access.LIST_STREAM;
            case ERASE -> Access.ERASE_IN_STREAM;
            case DECIDE -> Access.DECIDE_ON_STREAM;
            case FIND_OUTCOME -> Access.READ_STREAM_OUTCOME;
            case STATUS, METRICS, LIST_STREAMS -> Access.READ_ANY_STREAM;
            default -> Access.ADMINISTER_CLUSTER;
        };
    }

    /** Throws {@code UNAUTHENTICATED} unless {@code request} has a valid credential or the node needs none. */
    Caller authenticateCaller(HttpRequest request, @Nullable SocketAddress address, @Nullable Route route) {
        security.requireOwnOrigin(
                request.headers().get(HttpHeaderNames.HOST), request.headers().get(HttpHeaderNames.ORIGIN), address);
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        boolean isBearer = header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
        return security.authenticateCaller(
                header != null && isBearer
                        ? header.substring(BEARER_PREFIX.length()).strip()
                        : null,
                address,
                describeOperation(route));
    }

    /** Returns the caller, or throws. An unknown route, which is null, needs a credential. */
    Caller authorizeRequest(
            HttpRequest request, @Nullable SocketAddress address, @Nullable Route route, List<String> segments) {
        Access access = route == null ? Access.AUTHENTICATED : getAccess(route);
        if (route == Route.READINESS) {
            security.requireMembership();
        }
        if (access == Access.PUBLIC) {
            return Caller.WITHOUT_ROLES;
        }
        Caller caller = authenticateCaller(request, address, route);
        String stream = access.isPerStream() ? segments.get(STREAM_SEGMENT_INDEX) : Principal.ALL_STREAMS;
        security.requireAccess(caller, access, stream, describeOperation(route));
        if (access == Access.ADMINISTER_CLUSTER) {
            // The path is left out, because a route could have a key in it.
            security.recordAdminAction(
                    caller, describeOperation(route), request.method().name());
        } else if (route == Route.ERASE) {
            security.recordAdminAction(caller, describeOperation(route), "stream=" + stream);
        }
        return caller;
    }

    /** {@code include} and {@code features} read other keys on behalf of an append. */
    void authorizeInclude(Caller caller, String stream) {
        security.requireAccess(caller, Access.READ_STREAM, stream, describeOperation(Route.APPEND));
    }

    /** A recorded outcome and mutable values bypass the conditions of decisions. */
    void authorizeHistoryLoad(Caller caller, String stream) {
        String operation = describeOperation(Route.APPEND);
        security.requireAccess(caller, Access.ADMINISTER_CLUSTER, Principal.ALL_STREAMS, operation);
        security.recordAdminAction(caller, operation, "recorded outcome or mutable values in stream=" + stream);
    }

    /** The report can stop the decisions of the partition. */
    void recordLossReport(Caller caller, int partition) {
        security.recordAdminAction(caller, "http:" + FrameType.REPORT_LOST_POSITION, "partition=" + partition);
    }

    private static String describeOperation(@Nullable Route route) {
        return route == null ? "http" : "http:" + route;
    }
}
