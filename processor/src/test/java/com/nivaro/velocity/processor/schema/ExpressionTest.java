package com.nivaro.velocity.processor.schema;

import static com.nivaro.velocity.processor.schema.TestValues.compileCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.expression.Expression;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            !event.flag;                            ! ( event.flag );                       true
            event.flag == false;                    !event.flag;                            true
            !(event.amount != 16);                  0x10 == event.amount;                   true
            event.name == 'US';                     event.name=="US" // country;            true
            event.name in ['US', 'CA'];             event.name in ['CA', 'US',];            true
            event.amount > 5;                       5 < event.amount;                       true
            size(event.name) > 5;                   event.name.size() > 5;                  true
            event.flag && (now > 1 && now < 5);     now < 5 && event.flag && now > 1;       true
            event.flag && (now > 1 || now < 5);     event.flag && now > 1 || now < 5;       false
            event.amount > 5;                       event.amount >= 5;                      false
            event.amount > 5;                       params.amount > 5;                      false
            event.name == 'US';                     event.name == 'US ';                    false
            [1, 2][now] == 1;                       [2, 1][now] == 1;                       false
            """)
    void comparesExpressionsByMeaning(String first, String second, boolean expected) {
        assertThat(compileCondition(first).equals(compileCondition(second))).isEqualTo(expected);
    }

    /** The count is capped at 1,000, and so shown as 1,001. An empty result is an error. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            aggregates.distinct < 1200;                     ;       true
            aggregates.distinct >= 1200;                    ;       false
            aggregates.distinct == 1001;                    ;       true
            aggregates.distinct in [1001];                  ;       true
            aggregates.distinct % 2 == 1;                   ;       true
            5000 - aggregates.distinct > 0;                 ;       true
            aggregates.distinct <= 1000;                    false;  false
            aggregates.distinct != 1000;                    true;   true
            aggregates.distinct + 1 > 1001;                 true;   true
            double(aggregates.distinct) / 2.0 < 100.0;      false;  false
            aggregates.distinct < 1200 || event.amount > 0; true;   true
            has(aggregates.distinct);                       true;   true
            double(event.amount) / 0.0 >= 2.0;              ;       true
            !(0.0 / 0.0 > 2.0);                             ;       true
            1e308 * double(event.amount) > 1.0;             ;       true
            double('Infinity') > 1.0;                       ;       true
            double('NaN') != 1.0;                           ;       true
            int('\\u0665') == 5;                            ;       true
            """)
    void failsWhereRelease010UsedAnInexactValue(String text, @Nullable Boolean expected, boolean legacyResult) {
        TestValues values = new TestValues(Map.of(TestValues.DISTINCT, 1001L, "event.amount", 100L), true);
        Expression expression = compileCondition(text);
        assertThat(values.evaluateExpression(expression, false)).isEqualTo(expected);
        assertThat(values.evaluateExpression(expression, true)).isEqualTo(legacyResult);
    }
}
