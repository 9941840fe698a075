package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A decision with a quoted key after accepted data loss, where both spellings are bound to keys of its partition. */
class BindingRenewalTest extends FakeClusterFixture {
    private static final String QUOTED_KEY = "\"r1\"";
    private static final int KEY_PARTITION = 4;
    private static final Duration RENEWAL_TIMEOUT = Duration.ofMinutes(1);

    @ParameterizedTest
    @ValueSource(strings = {QUOTED_KEY, "r1"})
    void acceptsADecisionThatMatchesTheBindingOfEitherSpelling(String matchingKey) {
        assertThat(renewBinding(matchingKey)).succeedsWithin(RENEWAL_TIMEOUT);
    }

    @Test
    void refusesADecisionThatMatchesNeitherBinding() {
        assertFailure(renewBinding("none"), ErrorCode.IDENTITY_CONFLICT);
    }

    private CompletableFuture<?> renewBinding(String matchingKey) {
        cluster.handler = request -> {
            // Two zeros precede the key: the bounds of a read, or the stream and the decision.
            ByteReader body = new ByteReader(request.body());
            body.skipBytes(2);
            if (request.type() == FrameType.READ_BINDING) {
                request.answerRead(
                        Timelines.EPOCHS_PER_TIMELINE,
                        writer -> writer.writeBoolean(true).writeVarLong(KEY_PARTITION));
            } else if (PackedText.read(body).equals(matchingKey)) {
                request.answer(writer -> writer.writeVarLong(1).writeVarLong(1));
            } else {
                request.refuse(ErrorCode.IDENTITY_CONFLICT);
            }
        };
        ByteWriter body = new ByteWriter().writeVarLong(0).writeVarLong(0);
        PackedText.write(body, QUOTED_KEY);
        PackedText.write(body, "4000");
        return new RequestRouter(client)
                .renewBinding(
                        body.writeBoolean(false).toByteArray(),
                        KEY_PARTITION,
                        0,
                        MonotonicClock.nanoTime() + RENEWAL_TIMEOUT.toNanos());
    }
}
