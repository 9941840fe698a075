package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TextWordsTest {
    private final TextWords withUuids = new TextWords(/* keepsUuids= */ true);

    @Test
    void distinguishesAUuidFromTheTextWhoseWordsItSpells() {
        for (String text : List.of("", "US", "fourteen bytes", "a text that is compared by its hash")) {
            List<Long> words = encodeText(withUuids, text);
            UUID uuid = new UUID(Long.reverseBytes(words.get(0)), Long.reverseBytes(words.get(1)));

            assertThat(encodeText(withUuids, uuid.toString())).as(text).isNotEqualTo(words);
        }
    }

    @Test
    void distinguishesUuidsThatDifferInOneBitOrInTheirLastByte() {
        Stream<UUID> uuids = Stream.concat(
                IntStream.range(0, 256).mapToObj(lastByte -> new UUID(0, lastByte)),
                IntStream.range(0, Long.SIZE)
                        .boxed()
                        .flatMap(bit -> Stream.of(new UUID(1L << bit, 5), new UUID(0, 1L << bit ^ 5))));

        assertThat(uuids.distinct().map(uuid -> encodeText(withUuids, uuid.toString())))
                .doesNotHaveDuplicates();
    }

    @Test
    void hashesAUuidOnlyInTheEarlierFormat() {
        String uuid = "00010203-0405-0607-0809-0a0b0c0d0e0f";

        assertThat(encodeText(withUuids, uuid)).containsExactly(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);
        assertThat(encodeText(new TextWords(/* keepsUuids= */ false), uuid))
                .containsExactly(0x6f85b6262da43d7fL, 0x91f42c40bc53ffc9L);
    }

    private static List<Long> encodeText(TextWords encoder, String text) {
        ByteWriter packed = new ByteWriter();
        PackedText.write(packed, text);
        long[] words = new long[2];
        encoder.encodeText(packed.getArray(), 0, packed.getSize(), words, 0);
        return List.of(words[0], words[1]);
    }
}
