package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the generated code of {@link OperandCompiler} with the evaluator, for more steps than one method takes. */
class OperandsTest {
    private static final List<String> TEXTS = List.of(
            "",
            "pos",
            "po",
            "posh",
            "0042",
            "fifteen letters",
            "fifteen lettert",
            "sixteen letters!",
            "sixteen letters?");
    private static final List<Long> NUMBERS = List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 1L, 7L, 8L);
    private static final List<String> TEXT_FIELDS = List.of("card", "country", "channel");

    private static final List<String> OTHER_FILTERS = List.of(
            "event.fee < 7",
            "event.fee >= 7 && event.amount != 0",
            "!event.online && outcome.approved",
            "!outcome.approved",
            "event.note == 'pos'",
            "event.time > 5",
            "event.fee > 0 || event.online");

    private static final List<String> VALUES = List.of(
            "event.amount - event.fee + 1",
            "event.amount + event.time",
            "event.amount * 2",
            "event.fee + event.fee + event.fee + event.fee + event.fee + event.fee + event.fee");

    private static final StreamDefinition STREAM = parseStream();
    private static final List<Column> COLUMNS =
            KeyWindows.listColumns(STREAM.getPrimaryKey().aggregates());

    private final FieldValues fields = new FieldValues(STREAM.fields());
    private final AggregatedEvent event = new AggregatedEvent(STREAM);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void matchesTheEvaluatorBeforeAndAfterEncoding(boolean sharesArray) {
        Random random = new Random(1);
        Operands loaded = new Operands(COLUMNS);
        Operands decoded = new Operands(COLUMNS);
        for (int round = 0; round < 2000; round++) {
            selectRandomEvent(random, sharesArray);
            loaded.loadEvent(event);
            ByteWriter encoded = new ByteWriter();
            loaded.write(encoded);
            ByteReader reader = new ByteReader(encoded.toByteArray());
            decoded.read(reader);

            assertThat(reader.hasRemaining()).isFalse();
            assertThat(encoded.toByteArray()).endsWith(encodeTexts());
            for (int index = 0; index < COLUMNS.size(); index++) {
                assertColumn(loaded, index);
                assertColumn(decoded, index);
            }
        }
    }

    private void assertColumn(Operands operands, int index) {
        Column column = COLUMNS.get(index);
        boolean matches = column.condition().matches(event);
        assertThat(operands.isInColumn(index)).as("column %s", index).isEqualTo(matches);
        if (column.function().isInvertible()) {
            long operand = column.field() == null ? 1 : event.getNumber(column.getField());
            assertThat(operands.getNumber(index)).as("column %s", index).isEqualTo(matches ? operand : 0);
        }
    }

    private byte[] encodeTexts() {
        ByteWriter texts = new ByteWriter();
        for (FieldDefinition field : STREAM.fields()) {
            if (TEXT_FIELDS.contains(field.name()) && event.isPresent(field.id())) {
                event.writeText(field.id(), texts);
            } else if (TEXT_FIELDS.contains(field.name())) {
                texts.writeByte(0);
            }
        }
        return texts.toByteArray();
    }

    /** Unless it {@code sharesArray}, the fields are in another array than the record key, as those of a correction are. */
    private void selectRandomEvent(Random random, boolean sharesArray) {
        ByteWriter content = new ByteWriter().writeByte(0);
        PackedText.write(content, "id");
        WindowOperation key = new WindowOperation();
        key.keyOffset = content.getSize();
        PackedText.write(content, TEXTS.get(1 + random.nextInt(TEXTS.size() - 1)));
        int keyEnd = content.getSize();
        key.keyLength = keyEnd - key.keyOffset;
        ByteWriter mutableFields = new ByteWriter();
        for (FieldDefinition field : STREAM.fields()) {
            if (!field.name().equals("card") && (field.required() || random.nextInt(3) > 0)) {
                writeRandomField(field, random, field.mutable() ? mutableFields : content);
            }
        }
        byte[] array = content.toByteArray();
        fields.loadFields(sharesArray ? array : array.clone(), keyEnd, array.length - keyEnd);
        fields.overlayFields(mutableFields.toByteArray(), 0, mutableFields.getSize());
        event.wrap(array, 0, key, random.nextInt(10), fields, true).setApproved(random.nextBoolean());
    }

    private static void writeRandomField(FieldDefinition field, Random random, ByteWriter writer) {
        FieldValues.writeHeader(field, writer);
        if (field.isText()) {
            PackedText.write(writer, TEXTS.get(random.nextInt(TEXTS.size())));
        } else {
            writer.writeSignedVarLong(
                    field.name().equals("online") ? random.nextInt(2) : NUMBERS.get(random.nextInt(NUMBERS.size())));
        }
    }

    private static StreamDefinition parseStream() {
        List<String> filters = new ArrayList<>(OTHER_FILTERS);
        for (String field : TEXT_FIELDS) {
            Stream.of("", "pos", "0042", "fifteen letters", "sixteen letters!")
                    .forEach(text -> filters.add("event.%s == '%s'".formatted(field, text)));
            filters.add("event.%s != 'pos'".formatted(field));
        }
        List<String> aggregates = new ArrayList<>();
        filters.forEach(filter -> aggregates.add("function: count, where: \"%s\"".formatted(filter)));
        VALUES.forEach(value -> aggregates.add("function: avg, value: \"%s\"".formatted(value)));
        TEXT_FIELDS.forEach(field -> aggregates.add("function: last, field: " + field));
        String declarations = IntStream.range(0, aggregates.size())
                .mapToObj(index -> "a%s: {%s, window: 1h}".formatted(index, aggregates.get(index)))
                .collect(Collectors.joining(", "));
        return Schema.parse("""
                streams:
                  charges:
                    fields:
                      card: string
                      country: {type: string, optional: true}
                      channel: {type: string, default: pos}
                      amount: int
                      fee: {type: int, optional: true}
                      online: {type: bool, default: true}
                    mutable_fields:
                      note: {type: string, optional: true}
                    primary_key: card
                    aggregates: {card: {%s}}
                """.formatted(declarations), "s.yaml").getStreams().getFirst();
    }
}
