package com.nivaro.velocity.protocol.codec;

import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Optional parts of a format, which are added independently of each other. Immutable. The encoding is a {@code var} count,
 * and per section, in ascending order of tags, a {@code var} tag and its sized content. An empty section is omitted.
 *
 * <p>A section with an unknown tag is never dropped. A reader that writes the sections back as it has read them keeps and
 * ignores it, and any other reader refuses the data. A tag is never used again for other content.
 */
public final class TaggedSections {
    public static final TaggedSections EMPTY = new TaggedSections(new TreeMap<>());

    private final SortedMap<Integer, byte[]> contentsByTag;

    private TaggedSections(SortedMap<Integer, byte[]> contentsByTag) {
        this.contentsByTag = contentsByTag;
    }

    public static TaggedSections read(ByteReader reader) {
        SortedMap<Integer, byte[]> contentsByTag = new TreeMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            int tag = reader.readVarInt();
            byte[] content = reader.readSizedBytes();
            if (content.length == 0 || (!contentsByTag.isEmpty() && tag <= contentsByTag.lastKey())) {
                throw new MalformedDataException("section tag=%s is empty, repeated or out of order".formatted(tag));
            }
            contentsByTag.put(tag, content);
        }
        return new TaggedSections(contentsByTag);
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(contentsByTag.size());
        contentsByTag.forEach((tag, content) -> writer.writeVarLong(tag).writeSizedBytes(content));
    }

    public boolean isEmpty() {
        return contentsByTag.isEmpty();
    }

    public Set<Integer> getTags() {
        return Collections.unmodifiableSet(contentsByTag.keySet());
    }

    /** Passes the section {@code tag}, if there is one, to {@code decoder}, which must consume all of it. */
    public void decodeSection(int tag, Consumer<ByteReader> decoder) {
        decodeSection(tag, true, reader -> {
            decoder.accept(reader);
            return true;
        });
    }

    /** Returns {@code defaultValue} without a section {@code tag}. Otherwise {@code decoder} must consume all of it. */
    public <T> T decodeSection(int tag, T defaultValue, Function<ByteReader, T> decoder) {
        byte[] content = contentsByTag.get(tag);
        if (content == null) {
            return defaultValue;
        }
        ByteReader reader = new ByteReader(content);
        T value = decoder.apply(reader);
        reader.requireEnd();
        return value;
    }

    /** Returns these sections with what {@code encoder} writes under {@code tag}, or without {@code tag} if that is nothing. */
    public TaggedSections withSection(int tag, Consumer<ByteWriter> encoder) {
        ByteWriter content = new ByteWriter();
        encoder.accept(content);
        SortedMap<Integer, byte[]> changed = new TreeMap<>(contentsByTag);
        changed.compute(tag, (unusedTag, unusedContent) -> content.getSize() == 0 ? null : content.toByteArray());
        return new TaggedSections(changed);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TaggedSections sections
                && getTags().equals(sections.getTags())
                && getTags().stream()
                        .allMatch(tag -> Arrays.equals(contentsByTag.get(tag), sections.contentsByTag.get(tag)));
    }

    @Override
    public int hashCode() {
        return getTags().hashCode();
    }

    @Override
    public String toString() {
        return contentsByTag.entrySet().stream()
                .map(section -> section.getKey() + "=" + HexFormat.of().formatHex(section.getValue()))
                .collect(Collectors.joining(", ", "{", "}"));
    }
}
