package com.nivaro.velocity.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Parses the input as text, and as the content of a token and of a cursor with a valid checksum. */
public final class TokenTarget implements FuzzTarget {
    private static final String STREAM = "transactions";

    @Override
    public List<byte[]> createSeeds() {
        Token token = Token.of(Inputs.LAYOUT.getClusterId(), Map.of(0, 1234L));
        ByteWriter tokenContent = new ByteWriter();
        token.write(tokenContent);
        ByteWriter cursorContent = new ByteWriter().writeString(STREAM);
        token.write(cursorContent);
        return List.of(token.toString().getBytes(ISO_8859_1), tokenContent.toByteArray(), cursorContent.toByteArray());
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
