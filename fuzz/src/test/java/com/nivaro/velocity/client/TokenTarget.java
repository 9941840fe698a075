package com.nivaro.velocity.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Parses the input as text, and as the content of a token, a cursor and a mark with a valid checksum. */
public final class TokenTarget implements FuzzTarget {
    private static final String STREAM = "transactions";
    private static final Lineage LINEAGE = new Lineage(List.of(
            new Lineage.Partition(9, List.of(new Timeline(Inputs.LAYOUT.getClusterId(), 0)), LostOffsets.NONE)));

    @Override
    public List<byte[]> createSeeds() {
        Token token = Token.of(Inputs.LAYOUT.getClusterId(), Map.of(0, 1234L));
        ByteWriter tokenContent = new ByteWriter();
        token.write(tokenContent);
        ByteWriter cursorContent = new ByteWriter().writeString(STREAM);
        token.write(cursorContent);
        return List.of(
                token.toString().getBytes(ISO_8859_1),
                tokenContent.toByteArray(),
                cursorContent.toByteArray(),
                new ByteWriter()
                        .writeString(STREAM)
                        .writeList(List.of(token, token), Token::write)
                        .toByteArray(),
                new ByteWriter().writeLong(1).writeVarLong(1).writeVarLong(5).toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        assertRoundTripOrRefusal(new String(input, ISO_8859_1), Token::parse);
        assertRoundTripOrRefusal(encodeContent(OpaqueText.TOKEN, input), text -> {
            Token token = Token.parse(text);
            return token.merge(token);
        });
        assertRoundTripOrRefusal(
                encodeContent(OpaqueText.OUTCOME_CURSOR, input),
                text -> OutcomeCursor.parse(text, STREAM, Inputs.LAYOUT.getClusterId()));
        try {
            OutcomeCursor cursor = OutcomeCursor.parse(
                    encodeContent(OpaqueText.FORKED_OUTCOME_CURSOR, input), STREAM, Inputs.LAYOUT.getClusterId());
            assertThat(OutcomeCursor.parse(cursor.toString(), STREAM, Inputs.LAYOUT.getClusterId()))
                    .isEqualTo(cursor);
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_TOKEN);
        }
        assertRoundTripOrRefusal(encodeContent(OpaqueText.HISTORY_MARK, input), text -> {
            var _ = LINEAGE.hasForkedSince(text);
            return text;
        });
    }

    private static String encodeContent(OpaqueText format, byte[] content) {
        return format.endEncoding(format.beginEncoding().writeBytes(content));
    }

    private static void assertRoundTripOrRefusal(String text, Function<String, Object> parser) {
        try {
            assertThat(parser.apply(text)).hasToString(text);
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_TOKEN);
        }
    }
}
