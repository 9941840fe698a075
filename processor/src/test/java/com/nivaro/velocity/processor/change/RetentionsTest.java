package com.nivaro.velocity.processor.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionsTest {
    @ParameterizedTest
    @CsvSource({
        "90d, 10s, true",
        "none, 90d, true",
        "1501ms, 1s, true",
        "10s, 90d, false",
        "10s, none, false",
        "1h, 60m, false"
    })
    void deletesEventsOnlyIfAllowedAndNeverByARollback(String servedRetention, String nextRetention, boolean isLoss) {
        Schema served = Schema.parse(createText(servedRetention), "served.yaml");
        String nextText = createText(nextRetention);
        Schema next = parseSuccessor(served, nextText);
        SchemaEffects effects = new SchemaEffects(served, next, Set.of(), List.of());
        String keptText = Retentions.keepLongerRetentions(nextText, served);

        if (isLoss) {
            assertThatThrownBy(effects::requireAllowed).hasMessageContainingAll("charges", "--allow-event-loss");
            new SchemaEffects(served, next, Set.of(SchemaRisk.EVENT_LOSS), List.of()).requireAllowed();
            assertThat(listRetentions(parseSuccessor(served, keptText))).isEqualTo(listRetentions(served));
        } else {
            effects.requireAllowed();
            assertThat(keptText).isEqualTo(nextText);
        }
    }

    @Test
    void keepsTheRetentionOfEachStreamThatSharesAnAlias() {
        String logins = "  logins: {retention: 1h, fields: {card: string}, primary_key: card}\n";
        Schema served = Schema.parse(createText("90d") + logins, "served.yaml");
        String earlierText = createText("1h").replace("charges:", "charges: &stream") + "  logins: *stream\n";

        Schema next = parseSuccessor(served, Retentions.keepLongerRetentions(earlierText, served));

        assertThat(listRetentions(next)).isEqualTo(listRetentions(served));
    }

    private static String createText(String retention) {
        return "streams:\n  charges: {%s fields: {card: string}, primary_key: card}\n"
                .formatted(retention.equals("none") ? "" : "retention: %s,".formatted(retention));
    }

    private static Schema parseSuccessor(Schema schema, String text) {
        return schema.parseSuccessor(new SchemaSource(text, false), "next.yaml");
    }

    private static List<Long> listRetentions(Schema schema) {
        return schema.getDeclaredStreams().stream()
                .map(StreamDefinition::retentionMillis)
                .toList();
    }
}
