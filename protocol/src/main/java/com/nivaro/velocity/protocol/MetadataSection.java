package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A member of {@link MetadataState} that is stored in its {@link TaggedSections}. Declare each as a constant of this
 * record, with the next free tag. A state keeps unknown sections, and a client of an earlier release ignores them.
 *
 * @param defaultValue is not stored, and is the only value that a state below feature level 3 may have
 */
public record MetadataSection<T>(
        int tag, T defaultValue, Function<ByteReader, T> decoder, BiConsumer<T, ByteWriter> encoder) {
    T getValue(TaggedSections sections) {
        return sections.decodeSection(tag, defaultValue, decoder);
    }

    TaggedSections replaceValue(TaggedSections sections, T value) {
        return sections.withSection(tag, writer -> {
            if (!value.equals(defaultValue)) {
                encoder.accept(value, writer);
            }
        });
    }
}
