package com.nivaro.velocity.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** Keys and values are written with one character per byte, and with apostrophes for double quotes. */
final class RecordMappingTest {
    private static final String VALUE = "{'card': 'c'}";
    private static final String REGISTRY_PREFIX = "\0\0\0\0\7";
    private static final String LONG_4100 = "\0\0\0\0\0\0\u0010\4";

    static SchemaDescriptor createSchema(long version, Field... addedFields) {
        List<Field> fields = Stream.concat(
                        Stream.of(new Field("card", FieldType.STRING, true, false)), Stream.of(addedFields))
                .toList();
        List<SchemaDescriptor.Key> keys = List.of(new SchemaDescriptor.Key("card", 0, List.of()));
        return new SchemaDescriptor(
                version, List.of(new SchemaDescriptor.Stream("s", fields, keys, List.of(), List.of())));
    }

    static EventFormat createFormat() {
        return new EventFormat(
                createSchema(1),
                "s",
                new ValueFormat(TimeFormat.DEFAULTS, IntegerFormat.DEFAULTS, TextFormat.DEFAULTS),
                null);
    }

    @Test
    void readsTextJsonAndIntegerKeysAsTheSameString() {
        assertThat(List.of(
                        readId("key", "4100", VALUE),
                        readId("key", "'4100'", VALUE),
                        readId("key", REGISTRY_PREFIX + "'4100'", VALUE),
                        readId("key:int", LONG_4100, VALUE),
                        readId("key:int", LONG_4100.substring(4), VALUE),
                        readId("key.a.b", "{'a.b': 4100}", VALUE),
                        readId("value.id", "", REGISTRY_PREFIX + "{'id': 4100, 'card': 'c'}"),
                        readId("value.id", "", "\u00ef\u00bb\u00bf{'id': 4100, 'card': 'c'}")))
                .containsOnly("4100");
        assertThat(readId("key:text", "'4100'", VALUE)).isEqualTo("\"4100\"");
    }

    @Test
    void namesTheCauseOfWhatItCannotRead() {
        assertRejected("key", LONG_4100, VALUE, "key:int");
        assertRejected("key", "{'id': 1}", VALUE, "key.PATH");
        assertRejected("key", "4100\n", VALUE, "--trim");
        assertRejected("key", "null", VALUE, "absent value");
        assertRejected("key", "4100.0", VALUE, "floating-point");
        assertRejected("key", "Caf\u00e9", VALUE, "key is not valid UTF-8");
        assertRejected("key:int", "41000", VALUE, "has 5 bytes");
        assertRejected("key", "1", "{'card': '\u00c0\u00b1'}", "value is not valid UTF-8");
        assertRejected("key", "1", "{'card': null, 'card': 'c'}", "occurs twice");
        assertRejected("key", "1", REGISTRY_PREFIX + "\2c", "Avro");
    }

    /** Avro encodes the length 17 as the byte of a double quote. */
    @Test
    void rejectsAnAvroStringWhoseLengthIsAQuote() {
        assertRejected("key", REGISTRY_PREFIX + "'40001234123412345", VALUE, "key is binary");
    }

    @Test
    void doesNotReadThePointOfAJsonNumberAsAThousandsSeparator() {
        var values =
                new ValueFormat(TimeFormat.DEFAULTS, new IntegerFormat(Map.of("amount", 3), ','), TextFormat.DEFAULTS);
        var format =
                new EventFormat(createSchema(1, new Field("amount", FieldType.INT, true, false)), "s", values, null);
        RecordMapping mapping = new RecordMapping(format, Map.of("id", "key"));

        assertThatThrownBy(() -> mapping.createEvent(createRecord("1", "{'card': 'c', 'amount': 1.250}")))
                .hasMessageContainingAll("amount", "--decimal-separator");
        for (String amount : List.of("'1.250'", "1250")) {
            assertThat(mapping.createEvent(createRecord("1", "{'card': 'c', 'amount': %s}".formatted(amount)))
                            .getId())
                    .isEqualTo("1");
        }
    }

    @Test
    void rejectsContradictingHeaders() {
        ConsumerRecord<byte[], byte[]> record = createRecord("", VALUE);
        record.headers().add("id", new byte[] {'1'}).add("id", new byte[] {'2'});
        assertThatThrownBy(() -> new RecordMapping(createFormat(), Map.of("id", "header.id")).createEvent(record))
                .hasMessageContaining("header.id occurs twice");
    }

    @Test
    void rejectsARecordWithoutItsMappedTimeUnlessThatIsOptional() {
        RecordMapping mapping = new RecordMapping(createFormat(), Map.of("id", "key", "time", "value.at"));
        assertThatThrownBy(() -> mapping.createEvent(createRecord("1", VALUE))).hasMessageContaining("value.at");
        assertThat(mapping.listUnseenSources()).containsExactly("value.at");
        RecordMapping optional = new RecordMapping(createFormat(), Map.of("id", "key", "time", "value.at?"));
        assertThat(optional.createEvent(createRecord("1", VALUE)).getId()).isEqualTo("1");
    }

    private static void assertRejected(String idSource, String key, String value, String expectedMessage) {
        assertThatThrownBy(() -> readId(idSource, key, value)).hasMessageContaining(expectedMessage);
    }

    private static String readId(String idSource, String key, String value) {
        return new RecordMapping(createFormat(), Map.of("id", idSource))
                .createEvent(createRecord(key, value))
                .getId();
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(String key, String value) {
        return new ConsumerRecord<>(
                "charges",
                0,
                0,
                key.replace('\'', '"').getBytes(ISO_8859_1),
                value.replace('\'', '"').getBytes(ISO_8859_1));
    }
}
