package com.nivaro.velocity.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaggedSectionsTest {
    @Test
    void encodesInTheOrderOfTagsAndOmitsEmptySections() {
        TaggedSections sections = TaggedSections.EMPTY
                .withSection(9, writer -> writer.writeByte(0xAA))
                .withSection(5, writer -> {})
                .withSection(2, writer -> writer.writeByte(0xBB).writeByte(0xCC));
        ByteWriter writer = new ByteWriter();
        sections.write(writer);

        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo("020202bbcc0901aa");
        assertThat(readSections("020202bbcc0901aa")).isEqualTo(sections).isNotEqualTo(readSections("020202bbcc0901ab"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"020101aa0101bb", "020201aa0101bb", "010100", "010102aa", "020101aa"})
    void refusesRepeatedUnorderedEmptyAndTruncatedSections(String hex) {
        assertThatThrownBy(() -> readSections(hex)).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void refusesASectionThatItsDecoderDoesNotConsume() {
        assertThatThrownBy(() -> readSections("010102aabb").decodeSection(1, 0, ByteReader::readByte))
                .isInstanceOf(MalformedDataException.class);
    }

    private static TaggedSections readSections(String hex) {
        return TaggedSections.read(new ByteReader(HexFormat.of().parseHex(hex)));
    }
}
