package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackedTextTest {
    @Provide
    Arbitrary<String> texts() {
        Arbitrary<String> uuids =
                Arbitraries.longs().tuple2().map(bits -> new UUID(bits.get1(), bits.get2()).toString());
        Arbitrary<String> changedUuids = uuids.flatMap(uuid -> Arbitraries.integers()
                .between(0, 35)
                .flatMap(index -> Arbitraries.of("-", "0", "A", "g", "/", ":", "`", "\u00b0", "\u0130")
                        .map(text -> uuid.substring(0, index) + text + uuid.substring(index + 1))));
        return Arbitraries.oneOf(
                uuids,
                changedUuids,
                Arbitraries.strings().numeric().ofMaxLength(80),
                Arbitraries.strings().withChars("019/:a-").ofMaxLength(6),
                Arbitraries.strings().ofMaxLength(40));
    }

    @Property(seed = "1", tries = 5_000)
    void decodesAndValidatesWhatItWrote(@ForAll("texts") String text) {
        ByteWriter writer = new ByteWriter(1).writeByte(7);
        int utf8Length = text.getBytes(StandardCharsets.UTF_8).length;
        assertThat(PackedText.write(writer, text)).isEqualTo(utf8Length);
        ByteReader reader = new ByteReader(writer.getArray(), 1, writer.getSize() - 1);
        assertThat(PackedText.read(reader)).isEqualTo(text);
        reader.requireEnd();
        assertThat(PackedText.validate(reader.wrap(writer.getArray(), 1, writer.getSize() - 1)))
                .isEqualTo(utf8Length);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 00",
        "123, 0e1230",
        "0042, 120042",
        "a1, 086131",
        "00112233-4455-6677-8899-aabbccddeeff, 4100112233445566778899aabbccddeeff"
    })
    void keepsItsReleasedEncoding(String text, String expectedHex) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, text);
        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "083132",
                "0e1231",
                "0a1a",
                "02",
                "03",
                "0500",
                "04ff",
                "08c0b1",
                "0861",
                "8000",
                "42123456789012345a",
                "42c234567890123456",
                "4a1234567890123456f0"
            })
    void rejectsNonCanonicalOrTruncatedEncoding(String hex) {
        assertThatThrownBy(
                        () -> PackedText.validate(new ByteReader(HexFormat.of().parseHex(hex))))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void rejectsUnpairedSurrogateButAcceptsPair() {
        assertThatThrownBy(() -> PackedText.write(new ByteWriter(), "a\ud800")).isInstanceOf(VelocityException.class);
        assertThat(PackedText.write(new ByteWriter(), "a\ud83d\ude00")).isEqualTo(5);
    }
}
