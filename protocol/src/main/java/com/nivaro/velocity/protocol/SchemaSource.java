package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of a schema: what an operator gave, and what it was compiled to.
 *
 * @param text empty in a partition's log, and for an old version that has been compacted
 * @param backfills whether the aggregates that are incomplete in this version are filled from stored events. Version 1
 *     has none, and there the flag is the mark of {@link #markFirstReleaseSuccessor}.
 * @param compiled empty in a request, for a version that release 0.1.0 stored, and between the first and the latest
 */
@SuppressWarnings("ArrayRecordComponent")
public record SchemaSource(String text, boolean backfills, byte[] compiled) {
    private static final int FLAG_BACKFILLS = 1;
    private static final int FLAG_COMPILED = 2;

    public SchemaSource(String text, boolean backfills) {
        this(text, backfills, new byte[0]);
    }

    public static SchemaSource read(ByteReader reader) {
        String text = reader.readString();
        int flags = reader.readByte();
        if (flags > (FLAG_BACKFILLS | FLAG_COMPILED)) {
            throw new MalformedDataException("a schema has unknown flags=" + flags);
        }
        return new SchemaSource(
                text,
                (flags & FLAG_BACKFILLS) != 0,
                (flags & FLAG_COMPILED) != 0 ? reader.readSizedBytes() : new byte[0]);
    }

    /**
     * Returns the history {@code sources}, which release 0.1.0 wrote last, with the mark that keeps its rule for decision
     * ids. Metadata and backups of every format can store the mark, and release 0.2.0 never sets it.
     */
    public static List<SchemaSource> markFirstReleaseSuccessor(List<SchemaSource> sources) {
        List<SchemaSource> marked = new ArrayList<>(sources);
        if (!marked.isEmpty()) {
            marked.set(0, new SchemaSource(marked.get(0).text, true, marked.get(0).compiled));
        }
        return List.copyOf(marked);
    }

    /** Returns whether {@code sources} has the mark of {@link #markFirstReleaseSuccessor}. */
    public static boolean isFirstReleaseSuccessor(List<SchemaSource> sources) {
        return sources.get(0).backfills;
    }

    public void write(ByteWriter writer) {
        writer.writeString(text).writeByte((backfills ? FLAG_BACKFILLS : 0) | (isCompiled() ? FLAG_COMPILED : 0));
        if (isCompiled()) {
            writer.writeSizedBytes(compiled);
        }
    }

    public boolean isCompiled() {
        return compiled.length > 0;
    }

    public SchemaSource withoutText() {
        return new SchemaSource("", backfills, compiled);
    }

    public SchemaSource withoutCompiled() {
        return new SchemaSource(text, backfills);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SchemaSource source
                && text.equals(source.text)
                && backfills == source.backfills
                && Arrays.equals(compiled, source.compiled);
    }

    @Override
    public int hashCode() {
        return Objects.hash(text, backfills, Arrays.hashCode(compiled));
    }
}
