package com.nivaro.velocity.protocol;

/**
 * One version of a schema as an operator gave it.
 *
 * @param backfills whether the aggregates that are incomplete in this version are filled from stored events
 */
public record SchemaSource(String text, boolean backfills) {
    public static SchemaSource read(ByteReader reader) {
        return new SchemaSource(reader.readString(), reader.readBoolean());
    }

    public void write(ByteWriter writer) {
        writer.writeString(text).writeBoolean(backfills);
    }
}
