package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.input.StrictText;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The decoded path and query of a request.
 *
 * @param segments the first is empty, because the path starts with a slash
 */
record RequestTarget(List<String> segments, Map<String, List<String>> parameters) {
    private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([\\w.:\\[\\]-]++)(?:/|(?=\\?|$))(.*)");

    /** RFC 9112 requires a server to accept a target with a scheme, and to take its authority for the Host header. */
    static void convertToOriginForm(HttpRequest request) {
        Matcher target = request.uri().startsWith("/") ? null : ABSOLUTE_FORM.matcher(request.uri());
        if (target != null && target.matches()) {
            request.setUri("/" + target.group(2)).headers().set(HttpHeaderNames.HOST, target.group(1));
        }
    }

    static RequestTarget parse(String uri) {
        // The default limit would silently drop the 1,025th min_position.
        QueryStringDecoder decoder = new QueryStringDecoder(uri, StandardCharsets.UTF_8, true, Integer.MAX_VALUE);
        String[] segments = decoder.rawPath().split("/", -1);
        for (int index = 0; index < segments.length; index++) {
            segments[index] = decodeSegment(segments[index]);
        }
        try {
            return new RequestTarget(Arrays.asList(segments), decoder.parameters());
        } catch (IllegalArgumentException exception) {
            throw StrictJsonReader.createInputError("the query has a malformed percent-encoding");
        }
    }

    /** Decodes text that Netty has read as one character per byte. Replacing invalid bytes would merge distinct keys. */
    static String decodeUtf8(String octets, String description) {
        return StrictText.decodeUtf8(description, octets.getBytes(StandardCharsets.ISO_8859_1));
    }

    void requireKnownParameters(List<String> knownNames) {
        for (String name : parameters.keySet()) {
            if (!knownNames.contains(name)) {
                throw StrictJsonReader.createInputError(
                        "unknown query parameter '%s'; expected one of %s".formatted(name, knownNames));
            }
        }
    }

    List<String> getValues(String name) {
        return parameters.getOrDefault(name, List.of());
    }

    @Nullable
    String getValue(String name) {
        List<String> values = getValues(name);
        if (values.size() > 1) {
            throw StrictJsonReader.createInputError("query parameter '%s' is repeated".formatted(name));
        }
        return values.isEmpty() ? null : values.getFirst();
    }

    long getLong(String name, long min, long max, long defaultValue) {
        String text = getValue(name);
        if (text == null) {
            return defaultValue;
        }
        long value;
        try {
            value = Long.parseLong(text);
        } catch (NumberFormatException exception) {
            value = min - 1;
        }
        if (value < min || value > max) {
            throw StrictJsonReader.createInputError(
                    "query parameter '%s' must be an integer from %s to %s".formatted(name, min, max));
        }
        return value;
    }

    boolean getBoolean(String name) {
        String text = getValue(name);
        if (text != null && !text.equals("true") && !text.equals("false")) {
            throw StrictJsonReader.createInputError("query parameter '%s' must be true or false".formatted(name));
        }
        return "true".equals(text);
    }

    Duration getTimeout(long defaultMillis) {
        return Duration.ofMillis(getLong("timeout_ms", 1, Limits.MAX_TIMEOUT_MILLIS, defaultMillis));
    }

    ReadOptions getReadOptions(long defaultTimeoutMillis) {
        ReadOptions options = new ReadOptions(
                getLong("max_staleness_ms", 0, Long.MAX_VALUE, 0),
                null,
                getBoolean("sources"),
                getTimeout(defaultTimeoutMillis),
                NodeAddress.NO_NODE,
                getBoolean("allow_partial"),
                getBoolean("skip_expired"));
        options = getBoolean("skip_erased") ? options.withErasedSkipped() : options;
        Token minPosition = findMinPosition();
        return minPosition == null ? options : options.withMinPosition(minPosition);
    }

    /** Returns the combined tokens, or null if there is none. */
    @Nullable
    Token findMinPosition() {
        List<String> texts = getValues("min_position");
        try {
            return texts.isEmpty()
                    ? null
                    : Token.combineAll(
                            texts.stream().distinct().map(Token::parse).toList());
        } catch (VelocityException exception) {
            throw new VelocityException(
                    exception.getCode(), "query parameter 'min_position': " + exception.getMessage());
        }
    }

    private static String decodeSegment(String segment) {
        for (int index = 0; index < segment.length(); index++) {
            if (segment.charAt(index) == '%' || segment.charAt(index) > 0x7F) {
                try {
                    return decodeUtf8(
                            QueryStringDecoder.decodeComponent(
                                    segment.replace("+", "%2B"), StandardCharsets.ISO_8859_1),
                            "a path segment");
                } catch (IllegalArgumentException exception) {
                    throw StrictJsonReader.createInputError("a path segment has a malformed percent-encoding");
                }
            }
        }
        return segment;
    }
}
