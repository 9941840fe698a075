package com.nivaro.velocity.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;

/** Builds the response for a result of {@link ApiHandler}. */
final class HttpResponses {
    private static final AsciiString PROBLEM_CONTENT_TYPE = AsciiString.cached("application/problem+json");
    private static final int TYPICAL_BODY_BYTES = 512;

    private HttpResponses() {}

    static FullHttpResponse createResponse(
            ByteBufAllocator allocator, HttpRequest request, Object result, boolean keepAlive) {
        Object document = result instanceof ApiHandler.MethodNotAllowed refusal ? refusal.problem() : result;
        HttpResponseStatus status = document instanceof Problem problem
                ? HttpResponseStatus.valueOf(problem.status())
                : HttpResponseStatus.OK;
        ByteBuf content = allocator.ioBuffer(TYPICAL_BODY_BYTES);
        ResultJson.write(document, new ByteBufOutputStream(content));
        content.writeByte('\n');
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
        HttpHeaders headers = response.headers();
        headers.set(
                HttpHeaderNames.CONTENT_TYPE,
                document instanceof Problem ? PROBLEM_CONTENT_TYPE : HttpHeaderValues.APPLICATION_JSON);
        headers.setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
        // A cache between the caller and the node would serve a stale answer without its label.
        headers.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        if (!keepAlive || !request.protocolVersion().isKeepAliveDefault()) {
            headers.set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
        }
        if (result instanceof ApiHandler.MethodNotAllowed refusal) {
            headers.set(HttpHeaderNames.ALLOW, refusal.allowedMethods());
        }
        if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
            headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        if (request.method().equals(HttpMethod.HEAD)) {
            content.clear();
        }
        return response;
    }
}
