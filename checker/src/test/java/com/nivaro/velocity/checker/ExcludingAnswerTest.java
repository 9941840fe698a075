package com.nivaro.velocity.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExcludingAnswerTest {
    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            offset, isDuplicate, hasValues, otherAsOf, mayLackValues, isValid
            7,      false,       true,      0,         false,         true
            7,      true,        true,      100,       false,         true
            7,      true,        false,     0,         true,          true
            9,      true,        true,      0,         false,         false
            7,      true,        true,      99,        false,         false
            7,      true,        false,     0,         false,         false
            7,      true,        false,     100,       true,          false
            7,      false,       false,     0,         true,          false
            """)
    void acceptsOnlyTheFirstAnswerOrAJustifiedAbsenceOfValues(
            long offset,
            boolean isDuplicate,
            boolean hasValues,
            long otherAsOf,
            boolean mayLackValues,
            boolean isValid) {
        ExcludingAnswer answer =
                new ExcludingAnswer(new Position(0, 1, offset), new Position(0, 1, 7), 100, isDuplicate, hasValues);

        assertThat(answer.findViolation(otherAsOf, mayLackValues) == null).isEqualTo(isValid);
    }
}
