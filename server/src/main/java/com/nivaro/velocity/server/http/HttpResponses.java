package com.nivaro.velocity.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.util.function.LongPredicate;

/**
 * Encodes the response for a result of {@link ApiHandler} into one buffer, which is cheaper than Netty's header map and
 * encoder ({@code journal/design/client.md}). No header holds text from the request.
 */
final class HttpResponses {
    /** The body is written first, at this offset, because the head holds its length. */
    private static final int MAX_HEAD_BYTES = 256;

    /** Holds the answer of a feature set with 100 aggregates. A buffer that grows is allocated and copied again. */
    private static final int INITIAL_BUFFER_BYTES = 4096;

    private static final String SUCCESS_HEAD = "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\n";

    private HttpResponses() {}

    static ByteBuf encodeContinue(ByteBufAllocator allocator) {
        return ByteBufUtil.writeAscii(allocator, "HTTP/1.1 100 Continue\r\n\r\n");
    }

    /**
     * @param admission gets the size that the response is about to have, before its buffer grows to that size
     * @throws BufferOverflowException if {@code admission} refuses a size; no buffer is then held
     */
    static ByteBuf encodeResponse(
            ByteBufAllocator allocator,
            HttpRequest request,
            Object result,
            boolean keepAlive,
            LongPredicate admission) {
        if (result instanceof Document document) {
            requireAdmission(admission, document.body().length);
            byte[] head = formatHead(
                    "HTTP/1.1 200 OK\r\n" + document.headerLines(), request, keepAlive, document.body().length);
            return request.method().equals(HttpMethod.HEAD)
                    ? Unpooled.wrappedBuffer(head)
                    : Unpooled.wrappedBuffer(head, document.body());
        }
        Object document = result instanceof ApiHandler.MethodNotAllowed refusal ? refusal.problem() : result;
        ByteBuf response = allocator.ioBuffer(INITIAL_BUFFER_BYTES).writerIndex(MAX_HEAD_BYTES);
        try {
            ResultJson.write(document, new ByteBufOutputStream(response) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    requireAdmission(admission, (long) response.writerIndex() + length);
                    super.write(bytes, offset, length);
                }
            });
            response.writeByte('\n');
        } catch (RuntimeException | Error failure) {
            response.release();
            throw failure;
        }
        int contentLength = response.writerIndex() - MAX_HEAD_BYTES;
        byte[] head = formatHead(
                document instanceof Problem problem ? formatProblemHead(problem, result) : SUCCESS_HEAD,
                request,
                keepAlive,
                contentLength);
        int headOffset = MAX_HEAD_BYTES - head.length;
        int endOffset = request.method().equals(HttpMethod.HEAD) ? MAX_HEAD_BYTES : response.writerIndex();
        return response.setBytes(headOffset, head).setIndex(headOffset, endOffset);
    }

    private static void requireAdmission(LongPredicate admission, long byteCount) {
        if (!admission.test(byteCount)) {
            throw new BufferOverflowException();
        }
    }

    private static byte[] formatHead(String firstLines, HttpRequest request, boolean keepAlive, int contentLength) {
        // A cache between the caller and the node would serve a stale answer without its label.
        return (firstLines + formatConnectionHeader(request, keepAlive) + "cache-control: no-store\r\ncontent-length: "
                        + contentLength + "\r\n\r\n")
                .getBytes(US_ASCII);
    }

    private static String formatProblemHead(Problem problem, Object result) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(problem.status());
        return "HTTP/1.1 " + status + "\r\ncontent-type: application/problem+json\r\n"
                + (result instanceof ApiHandler.MethodNotAllowed refusal
                        ? "allow: " + refusal.allowedMethods() + "\r\n"
                        : "")
                + (status.equals(HttpResponseStatus.UNAUTHORIZED) ? "www-authenticate: Bearer\r\n" : "")
                + (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS) ? "retry-after: 1\r\n" : "");
    }

    private static String formatConnectionHeader(HttpRequest request, boolean keepAlive) {
        if (!keepAlive) {
            return "connection: close\r\n";
        }
        return request.protocolVersion().isKeepAliveDefault() ? "" : "connection: keep-alive\r\n";
    }
}
