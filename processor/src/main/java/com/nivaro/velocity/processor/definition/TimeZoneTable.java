package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.window.TimeZoneRules;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The time zones of one stored revision of a schema. The rules of a zone take up to 2 KB, so a shared table writes each
 * once: a zone is its index + 1 in the table, or 0 and its rules.
 */
public final class TimeZoneTable {
    /** Writes the rules at each use, and no index, as release 0.2.0 does. */
    public static final TimeZoneTable INLINE = new TimeZoneTable(false);

    private final boolean isShared;
    private final List<TimeZoneRules> readZones = new ArrayList<>();

    /** By encoding, because {@link TimeZoneRules#equals} ignores the past. */
    private final Map<ByteBuffer, Integer> writtenReferences = new HashMap<>();

    private TimeZoneTable(boolean isShared) {
        this.isShared = isShared;
    }

    /** Returns an empty table, for one encoding or decoding. */
    public static TimeZoneTable createShared() {
        return new TimeZoneTable(true);
    }

    void writeZone(TimeZoneRules zone, ByteWriter writer) {
        if (!isShared) {
            zone.write(writer);
            return;
        }
        ByteWriter rules = new ByteWriter();
        zone.write(rules);
        byte[] encoded = rules.toByteArray();
        Integer reference = writtenReferences.putIfAbsent(ByteBuffer.wrap(encoded), writtenReferences.size() + 1);
        if (reference == null) {
            writer.writeVarLong(0).writeBytes(encoded);
        } else {
            writer.writeVarLong(reference);
        }
    }

    TimeZoneRules readZone(ByteReader reader) {
        if (!isShared) {
            return TimeZoneRules.read(reader);
        }
        int reference = reader.readVarInt();
        FieldCodec.requireValid(reference <= readZones.size(), "reference to a time zone");
        if (reference == 0) {
            readZones.add(TimeZoneRules.read(reader));
            return readZones.getLast();
        }
        return readZones.get(reference - 1);
    }
}
