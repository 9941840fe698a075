package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongLineDecoderTest {
    private static final String LONG_TEXT = "0".repeat(2 * LongLineDecoder.UNCOUNTED_BYTES);

    private final AtomicLong totalBytes = new AtomicLong();
    private final EmbeddedChannel channel = new EmbeddedChannel(new LongLineDecoder(totalBytes));

    @AfterEach
    void closeChannel() {
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /",
                "\r\nGET /",
                "GET / HTTP/1.1\r\n\r\nGET /",
                "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
            })
    void countsAnUnfinishedLineUntilItsConnectionIsClosed(String prefix) {
        sendText(prefix + LONG_TEXT);
        sendText(LONG_TEXT);
        assertThat(totalBytes.get()).isBetween(2L * LONG_TEXT.length(), 2L * LONG_TEXT.length() + prefix.length());

        channel.finishAndReleaseAll();
        assertThat(totalBytes).hasValue(0);
    }

    @Test
    void closesTheConnectionAfterARequestWithALongLine() {
        sendText("GET /" + LONG_TEXT);
        sendText(" HTTP/1.1\r\nConnection: keep-alive\r\n\r\n");

        HttpRequest request = channel.readInbound();
        assertThat(request.uri()).isEqualTo("/" + LONG_TEXT);
        assertThat(HttpUtil.isKeepAlive(request)).isFalse();
    }

    @Test
    void refusesALineAboveItsLimit() {
        sendText("GET /" + LONG_TEXT);
        sendText("0".repeat(LongLineDecoder.MAX_LINE_BYTES));

        assertThat(channel.<HttpRequest>readInbound().decoderResult().cause())
                .isInstanceOf(TooLongHttpLineException.class);
    }

    @Test
    void refusesALongLineAsOverloadedWhileOthersUseTheBudget() {
        totalBytes.set(LongLineDecoder.MAX_TOTAL_BYTES);
        sendText("GET /" + LONG_TEXT);
        sendText(" HTTP/1.1\r\n\r\n");

        assertThat(channel.<HttpRequest>readInbound().decoderResult().cause())
                .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        assertThat(channel.inboundMessages()).isEmpty();
    }

    private void sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
    }
}
