package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import java.util.List;
import java.util.UUID;

/** Hashes the input as the body of each type of request. The result must have no clear value left. */
public final class UnroutedRequestTarget implements FuzzTarget {
    private static final String HASH = new UUID(1, 2).toString();

    private final SchemaDescriptor schema = Schema.parse(
                    Inputs.SCHEMA_TEXT.replace("card: string", "card: {type: string, sensitive: true}"), "schema")
            .getDescriptor();

    @Override
    public List<byte[]> createSeeds() {
        return List.of(
                Inputs.writeRefund(new ByteWriter()).toByteArray(),
                Inputs.writeTexts(new ByteWriter().writeBytes(new byte[2]), "e1", "4000")
                        .toByteArray(),
                Inputs.writeTexts(new ByteWriter().writeBytes(new byte[5]), "4000")
                        .toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        for (FrameType type : FrameType.values()) {
            UnroutedRequest hashed;
            try {
                hashed = new UnroutedRequest(type, new ByteReader(input), schema, (_, _) -> HASH);
            } catch (MalformedDataException refusal) {
                assertThat(refusal.getMessage()).isNotBlank();
                continue;
            } catch (VelocityException refusal) {
                assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
                assertThat(refusal.getMessage())
                        .containsAnyOf("has bits that", "time must be at least 0", "the name of a feature set");
                continue;
            }
            byte[] body = hashed.getBody().toByteArray();
            UnroutedRequest copy = new UnroutedRequest(type, new ByteReader(body), schema, (_, _) -> {
                throw new AssertionError("a clear value is left in a request of type " + type);
            });
            assertThat(copy.getBody().toByteArray()).isEqualTo(body);
            assertThat(copy.findPartition(18)).isEqualTo(hashed.findPartition(18));
        }
    }
}
