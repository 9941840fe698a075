package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnTest {
    private static final String WINDOW = "window: day, time_zone: Europe/Berlin, where: event.country == 'DE'";

    @Test
    void identifiesAColumnByWhatItComputesAcrossSchemas() {
        List<Column> average = listColumns("mean: {function: avg, field: amount, %s}".formatted(WINDOW));
        List<Column> others = listColumns("""
                count: {function: count, %1$s},
                all_countries: {function: count, window: day, time_zone: Europe/Berlin},
                spend: {function: sum, field: amount, %1$s}""".formatted(WINDOW));
        assertThat(average).containsExactly(others.get(2), others.get(0)).doesNotContain(others.get(1));
    }

    private static List<Column> listColumns(String aggregates) {
        String text = """
                {streams: {s: {fields: {card: string, amount: int, country: {type: string, default: US}},
                primary_key: card, aggregates: {card: {%s}}}}}""".formatted(aggregates);
        return Schema.parse(text, "s.yaml").getStreams().getFirst().getPrimaryKey().aggregates().stream()
                .flatMap(aggregate -> Column.listColumns(aggregate).stream())
                .toList();
    }
}
