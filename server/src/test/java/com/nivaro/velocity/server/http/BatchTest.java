package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchTest {
    private static final Problem UNKNOWN_STREAM = Problem.of(ErrorCode.UNKNOWN_STREAM, "refused");

    @Test
    void failsAsAWholeForAnUnknownStreamOnlyIfNoElementCanHaveTakenEffect() {
        assertThat(runBatch("INVALID_INPUT", "UNKNOWN_STREAM")).isEqualTo(UNKNOWN_STREAM);
        assertThat(runBatch("UNKNOWN_STREAM", "applied"))
                .isEqualTo(Map.of("results", List.of(UNKNOWN_STREAM, "applied")));
        assertThat(runBatch("UNKNOWN_STREAM", "OUTCOME_UNKNOWN")).isInstanceOf(Map.class);
    }

    @Test
    void reportsTheClosedClientOfAStoppingNodeAsRetryable() {
        assertThat(runBatch("CLIENT_CLOSED"))
                .isEqualTo(Map.of("results", List.of(Problem.of(ErrorCode.NO_QUORUM, "this node is stopping"))));
    }

    /** Each of {@code results} is {@code applied} or the name of an error code. */
    private static Object runBatch(String... results) {
        String json = "{\"events\": [\"%s\"]}".formatted(String.join("\", \"", results));
        ByteWriter body = new ByteWriter().writeBytes(json.getBytes(StandardCharsets.UTF_8));
        return new Batch<>(body, "events", reader -> reader.readString("result"))
                .callForEach(result -> result.equals("applied")
                        ? CompletableFuture.completedFuture(result)
                        : CompletableFuture.failedFuture(new VelocityException(ErrorCode.valueOf(result), "refused")))
                .join();
    }
}
