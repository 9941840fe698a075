package com.nivaro.velocity.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The method, path and query parameters of each operation. In a path, {@code *} matches any one segment. */
enum Route {
    APPEND(
            HttpMethod.POST,
            "/v1/streams/*/events",
            "include exclude_current features features_timeout_ms min_position"),
    READ_KEY(HttpMethod.GET, "/v1/streams/*/keys/*/*", "min_position max_staleness_ms sources allow_partial"),
    APPEND_BATCH(
            HttpMethod.POST,
            "/v1/streams/*/events/batch",
            "include exclude_current features features_timeout_ms min_position"),
    READ_KEYS(HttpMethod.POST, "/v1/streams/*/keys/read", "min_position max_staleness_ms sources allow_partial"),
    READ_EVENT(HttpMethod.GET, "/v1/streams/*/keys/*/*/events/*", "min_position max_staleness_ms"),
    LIST_EVENTS(HttpMethod.POST, "/v1/streams/*/events/list", "min_position max_staleness_ms"),
    ERASE(HttpMethod.POST, "/v1/streams/*/keys/erase", ""),
    READ_STATE(HttpMethod.GET, "/v1/streams/*/keys/*/*/state", "min_position max_staleness_ms"),
    DECIDE(HttpMethod.POST, "/v1/streams/*/decisions/*", "min_position"),
    FIND_OUTCOME(HttpMethod.GET, "/v1/streams/*/decisions/*/outcomes/*", "min_position max_staleness_ms"),
    READ_OUTCOMES(
            HttpMethod.GET,
            "/v1/streams/*/outcomes",
            "after limit skip_expired skip_erased min_position max_staleness_ms"),
    STATUS(HttpMethod.GET, "/v1/status", ""),
    METRICS(HttpMethod.GET, "/metrics", ""),
    LIST_STREAMS(HttpMethod.GET, "/v1/streams", ""),
    OPENAPI(HttpMethod.GET, "/openapi.json", ""),
    STATUS_PAGE(HttpMethod.GET, "/", ""),
    HEALTH(HttpMethod.GET, "/healthz", ""),
    READINESS(HttpMethod.GET, "/readyz", "");

    private static final List<Route> ROUTES = List.of(values());

    @SuppressWarnings("ImmutableEnumChecker") // Netty's HttpMethod is immutable but not annotated.
    private final HttpMethod method;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> pattern;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> parameterNames;

    Route(HttpMethod method, String path, String parameterNames) {
        this.method = method;
        pattern = List.of(path.split("/", -1));
        this.parameterNames = List.of(("timeout_ms " + parameterNames).strip().split(" ", -1));
    }

    /** HAProxy probes with OPTIONS, and by default the path {@code /}. */
    static @Nullable Route find(HttpMethod requestMethod, List<String> segments) {
        Route route = find(segments);
        return route == STATUS_PAGE && requestMethod.equals(HttpMethod.OPTIONS) ? READINESS : route;
    }

    static @Nullable Route find(List<String> segments) {
        for (Route route : ROUTES) {
            if (route.matchesPath(segments)) {
                return route;
            }
        }
        return null;
    }

    boolean allowsMethod(HttpMethod requestMethod) {
        return method.equals(requestMethod.equals(HttpMethod.HEAD) ? HttpMethod.GET : requestMethod)
                || (isProbe() && requestMethod.equals(HttpMethod.OPTIONS));
    }

    String getAllowedMethods() {
        if (isProbe()) {
            return "GET, HEAD, OPTIONS";
        }
        return method.equals(HttpMethod.GET) ? "GET, HEAD" : method.name();
    }

    String getPathPattern() {
        return String.join("/", pattern);
    }

    List<String> getParameterNames() {
        return parameterNames;
    }

    boolean isWrite() {
        return this == APPEND || this == APPEND_BATCH || this == DECIDE;
    }

    /** Returns whether a request can have taken effect although its response is dropped. */
    boolean hasEffect() {
        return isWrite() || this == ERASE;
    }

    private boolean isProbe() {
        return this == HEALTH || this == READINESS;
    }

    private boolean matchesPath(List<String> segments) {
        boolean matches = segments.size() == pattern.size();
        for (int index = 0; matches && index < pattern.size(); index++) {
            matches = pattern.get(index).equals("*") || pattern.get(index).equals(segments.get(index));
        }
        return matches;
    }
}
