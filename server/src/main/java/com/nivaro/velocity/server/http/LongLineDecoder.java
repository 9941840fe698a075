package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decodes requests, including those whose cursor or token makes a long request line. Such a line precedes the credential,
 * so it has a budget of its own, which its connection holds until it is closed after the response.
 */
final class LongLineDecoder extends HttpRequestDecoder {
    static final int MAX_LINE_BYTES = 4 << 20;
    static final int MAX_TOTAL_BYTES = 16 << 20;

    /** An unfinished line up to this size is covered by the connection limit. */
    static final int UNCOUNTED_BYTES = 32 * 1024;

    private static final int MAX_HEADER_BYTES = 16 * 1024;

    private final AtomicLong totalBytes;
    private long countedBytes;

    /** The length of the unfinished long line at the start of the input, or 0. */
    private int lineBytes;

    private boolean isRefused;

    /** {@code totalBytes} is shared by all connections of a gateway. */
    LongLineDecoder(AtomicLong totalBytes) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(64 * 1024));
        this.totalBytes = totalBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws Exception {
        if (isRefused) {
            input.skipBytes(input.readableBytes());
            return;
        }
        int startIndex = input.readerIndex();
        // The superclass would search the whole line again after each read.
        if (lineBytes == 0
                || input.readableBytes() > MAX_LINE_BYTES
                || input.indexOf(startIndex + lineBytes, input.writerIndex(), (byte) '\n') >= 0) {
            super.decode(context, input, messages);
        }
        if (input.readerIndex() != startIndex || !messages.isEmpty()) {
            lineBytes = 0;
        } else if (input.readableBytes() > UNCOUNTED_BYTES) {
            countLine(input, messages);
        }
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        HttpMessage request = super.createMessage(initialLine);
        if (countedBytes > 0) {
            request.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        }
        return request;
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        totalBytes.addAndGet(-countedBytes);
        super.handlerRemoved0(context);
    }

    private void countLine(ByteBuf input, List<Object> messages) {
        int addedBytes = input.readableBytes() - lineBytes;
        lineBytes += addedBytes;
        countedBytes += addedBytes;
        if (totalBytes.addAndGet(addedBytes) > MAX_TOTAL_BYTES) {
            isRefused = true;
            input.skipBytes(input.readableBytes());
            HttpMessage refusal = createInvalidMessage();
            refusal.setDecoderResult(DecoderResult.failure(new VelocityException(
                    ErrorCode.OVERLOADED,
                    "long request lines exceed this node's limit of %s bytes".formatted(MAX_TOTAL_BYTES))));
            messages.add(refusal);
        }
    }
}
