package com.nivaro.velocity.processor.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.LegacyTimeZones;
import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.TimeZoneRules;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SchemaCodecTest {
    /** Has every type, function, window, target, variable and opcode. */
    private static final String TEXT = """
            streams:
              transactions:
                retention: 90d
                fields:
                  card: {type: string, sensitive: true}
                  shop: {type: string, default: pos}
                  amount: {type: int, min: 0, max: 99}
                  signed_at: {type: timestamp, optional: true}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                state: {limit: {type: int, default: 5}}
                composite_keys: {pair: [card, shop]}
                aggregates:
                  card:
                    today: {function: sum, field: amount, window: day, time_zone: America/Phoenix, where: "!event.declined"}
                    count: {function: count, window: week, time_zone: Europe/Berlin}
                    mean: {function: avg, field: amount, window: month, time_zone: "+05:30"}
                    low: {function: min, field: amount, window: 24h, resolution: 1h}
                  pair:
                    high: {function: max, field: signed_at, window: 5m}
                    amounts: {function: count_distinct, field: amount, window: 1h, cap: 7}
                    oldest: {function: first, field: shop, window: lifetime}
                    newest: {function: last, field: shop, window: lifetime}
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    require:
                      - {condition: "aggregates.today + event.amount <= state.limit && aggregates.mean < 2.5", reason: a}
                      - {condition: "has(event.signed_at) ? -now % 2 == 1 : event.shop in ['a'] || int == int", reason: b}
                      - {condition: "event.id.contains('a') || event.id.startsWith('b') || event.id.endsWith('c')", reason: c}
                      - {condition: "double(size(b'a') * int(1u)) / 2.0 > 0.0 && {'a': [event][0].time}.a - 1 > 0", reason: d}
                    on_decline: {declined: "true"}
                  set_limit: {target: key, parameters: {limit: int}, update: {limit: params.limit}}
                  decline: {target: event, require: [{reason: e, condition: ! event.declined}], update: {declined: "true"}}
            """;

    private static final CompiledSchema SCHEMA = SchemaCompiler.compileSchema(TEXT, "test.yaml", List.of(), true);

    @Test
    void readsWhatItWrote() {
        ByteReader reader = new ByteReader(encodeSchema(SCHEMA));
        CompiledSchema decoded = SchemaCodec.readSchema(reader);
        reader.requireEnd();
        assertThat(decoded)
                .usingRecursiveComparison()
                .withEqualsForType(TimeWindow::equals, CalendarWindow.class)
                .isEqualTo(SCHEMA);
    }

    /** A failure means that a stored code, the meaning of a stored text, or the legacy zone table has changed. */
    @Test
    void keepsTheStoredFormat() {
        assertThat(computeChecksum(encodeSchema(SCHEMA))).isEqualTo("181d4cccb3077b5c");
        assertThat(computeChecksum(LegacyTimeZones.TABLE.getBytes(StandardCharsets.UTF_8)))
                .isEqualTo("662a7b630706c07a");
    }

    /** The table is frozen, so the comparison covers only a past year, which later JDKs do not change. */
    @Test
    void givesStoredSchemasTheDaysThatTheJdkGaveThem() {
        long startTime = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
        int zoneCount = 0;
        for (String name : ZoneId.getAvailableZoneIds()) {
            TimeZoneRules rules = LegacyTimeZones.findRules(name);
            if (rules != null) {
                zoneCount++;
                TimeWindow actual = new CalendarWindow(ChronoUnit.DAYS, rules);
                TimeWindow expected = new CalendarWindow(ChronoUnit.DAYS, TimeZoneRules.copyFromJdk(ZoneId.of(name)));
                assertThat(listDayEnds(actual, startTime)).as(name).isEqualTo(listDayEnds(expected, startTime));
            }
        }
        assertThat(zoneCount).isGreaterThan(590);
    }

    @Test
    void takesTheOffsetsFromTheStoredFormAndNotFromTheJdk() {
        byte[] encoded = encodeSchema(SCHEMA);
        byte[] phoenix = encodeZone("America/Phoenix", -7);
        int index = 0;
        while (!Arrays.equals(encoded, index, index + phoenix.length, phoenix, 0, phoenix.length)) {
            index++;
        }
        System.arraycopy(encodeZone("America/Phoenix", -6), 0, encoded, index, phoenix.length);
        KeyDefinition key = SchemaCodec.readSchema(new ByteReader(encoded))
                .streams()
                .getFirst()
                .getPrimaryKey();
        long midnight = Instant.parse("2027-01-08T06:00:00Z").toEpochMilli();
        assertThat(key.aggregates().getFirst().window().getBucketStart(midnight + 1))
                .isEqualTo(midnight);
    }

    @Test
    void refusesEveryTruncation() {
        byte[] encoded = encodeSchema(SCHEMA);
        for (int length = 0; length < encoded.length; length++) {
            ByteReader reader = new ByteReader(encoded, 0, length);
            assertThatThrownBy(() -> SchemaCodec.readSchema(reader)).isInstanceOf(MalformedDataException.class);
        }
    }

    private static long[] listDayEnds(TimeWindow window, long startTime) {
        return LongStream.iterate(startTime, window::getExpiryTime).limit(365).toArray();
    }

    private static byte[] encodeZone(String name, int offsetHours) {
        return new ByteWriter()
                .writeString(name)
                .writeList(List.of(offsetHours * 3600L, 0L), (number, out) -> out.writeSignedVarLong(number))
                .toByteArray();
    }

    private static String computeChecksum(byte[] content) {
        return HexFormat.of().formatHex(Hashes.computeSha256(content), 0, 8);
    }

    private static byte[] encodeSchema(CompiledSchema schema) {
        ByteWriter writer = new ByteWriter();
        SchemaCodec.writeSchema(schema, writer);
        return writer.toByteArray();
    }
}
