package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.BufferOverflowException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

class HttpResponsesTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @Test
    void stopsEncodingAtTheLimitAndReleasesItsBuffer() {
        var allocator = new UnpooledByteBufAllocator(true);
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
        // JSON needs six bytes for each of these characters.
        List<String> result = Collections.nCopies(60, "\u001c".repeat(15_000));
        LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);

        assertThatThrownBy(() -> HttpResponses.encodeResponse(allocator, request, result, true, byteCount -> {
                    peakBytes.accumulate(countUsedBytes(allocator));
                    return byteCount <= LIMIT_BYTES;
                }))
                .isInstanceOf(BufferOverflowException.class);
        assertThat(peakBytes.get()).isBetween(1L, (long) LIMIT_BYTES);
        assertThat(countUsedBytes(allocator)).isZero();
    }

    private static long countUsedBytes(UnpooledByteBufAllocator allocator) {
        return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
    }
}
