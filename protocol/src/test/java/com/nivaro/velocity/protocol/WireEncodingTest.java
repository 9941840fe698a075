package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireEncodingTest {
    @Property(seed = "1")
    void readsWhatWasWritten(@ForAll long number, @ForAll int integer, @ForAll byte[] bytes) {
        ByteWriter writer = new ByteWriter(0);
        int prefixOffset = writer.beginLengthPrefix();
        writer.writeVarLong(number)
                .writeSignedVarLong(number)
                .writeLong(number)
                .writeInt(integer)
                .writeSizedBytes(bytes)
                .endLengthPrefix(prefixOffset);
        ByteReader reader = new ByteReader(writer.toByteArray());
        assertThat(reader.readInt()).isEqualTo(reader.getRemaining());
        assertThat(List.of(reader.readVarLong(), reader.readSignedVarLong(), reader.readLong()))
                .containsOnly(number);
        assertThat(reader.readInt()).isEqualTo(integer);
        assertThat(reader.readSizedBytes()).isEqualTo(bytes);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "80", "8000", "ffffffffffffffffff02", "ffffffffffffffffff8101"})
    void rejectsTruncatedPaddedOrOversizedInteger(String hex) {
        assertThatThrownBy(() -> new ByteReader(HexFormat.of().parseHex(hex)).readVarLong())
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void rejectsLengthBeyondTheInputBeforeAllocating() {
        byte[] bytes = new ByteWriter().writeVarLong(Integer.MAX_VALUE).toByteArray();
        assertThatThrownBy(() -> new ByteReader(bytes).readSizedBytes()).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(() -> new ByteReader(bytes).readCount()).isInstanceOf(MalformedDataException.class);
    }

    @Property(seed = "2")
    void readsAggregateAsLongOnlyIfItFits(@ForAll long low, @ForAll long high) {
        ByteWriter writer = new ByteWriter();
        AggregateValues.writeInteger(writer, low, high);
        BigInteger expected = new BigInteger(
                ByteBuffer.allocate(16).putLong(high).putLong(low).array());
        assertThat(AggregateValues.read(new ByteReader(writer.toByteArray())))
                .isEqualTo(expected.bitLength() < 64 ? (Object) low : expected);
    }

    @Test
    void readsWelcomeAndRejectsEveryTruncation() {
        SchemaDescriptor.Field field =
                new SchemaDescriptor.Field("card", SchemaDescriptor.FieldType.STRING, true, false);
        SchemaDescriptor schema = new SchemaDescriptor(
                1,
                List.of(new SchemaDescriptor.Stream(
                        "transactions",
                        List.of(field.withDefaultText("pos")),
                        List.of(new SchemaDescriptor.Key("card", 0, List.of("count"))),
                        List.of(field),
                        List.of(new SchemaDescriptor.Decision("refund", List.of(field))),
                        false,
                        true)));
        Welcome welcome = new Welcome(
                2,
                6,
                new ClusterLayout(new UUID(1, 2), 18, ClusterLayoutTest.createNodes(3)),
                schema,
                List.of(new PartitionOwner(4, 2, 9)),
                List.of(new StreamHashing(
                        "transactions",
                        HashAlgorithm.AES_CMAC,
                        7,
                        new HashKey("transactions", 1, -2),
                        List.of(List.of(0)))),
                3);
        ByteWriter writer = new ByteWriter();
        welcome.write(writer);
        assertThat(Welcome.read(new ByteReader(writer.toByteArray())))
                .usingRecursiveComparison()
                .isEqualTo(welcome);

        // Release 0.3.0 ends before the feature level.
        int lengthWithoutLevel = writer.getSize() - 1;
        assertThat(Welcome.read(new ByteReader(writer.getArray(), 0, lengthWithoutLevel))
                        .featureLevel())
                .isZero();
        for (int length = 0; length < lengthWithoutLevel; length++) {
            ByteReader truncated = new ByteReader(writer.getArray(), 0, length);
            assertThatThrownBy(() -> Welcome.read(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void readsHelloAndRefusesAnotherVersion() {
        Hello hello = new Hello(Hello.Role.CLIENT, 3);
        ByteWriter writer = new ByteWriter();
        hello.write(writer);
        byte[] bytes = writer.toByteArray();
        assertThat(Hello.read(new ByteReader(bytes))).isEqualTo(hello);
        bytes[Integer.BYTES]++;
        assertThat(catchThrowableOfType(VelocityException.class, () -> Hello.read(new ByteReader(bytes)))
                        .getCode())
                .isEqualTo(ErrorCode.INCOMPATIBLE);
    }

    @Test
    void mapsEveryErrorCodeToItsOwnWireCode() {
        assertThat(ErrorCode.values()).allMatch(code -> ErrorCode.fromWireCode(code.getWireCode()) == code);
    }
}
