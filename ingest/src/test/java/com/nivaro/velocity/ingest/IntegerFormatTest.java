package com.nivaro.velocity.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IntegerFormatTest {
    private static final IntegerFormat CENTS = new IntegerFormat(Map.of("amount", 2), '.');

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "- $31.40|-3140",
                "+ $2,075.00|207500",
                "$-31.40|-3140",
                "−31.40 €|-3140",
                "50.00-|-5000",
                "$ (5.00)|-500",
                "( 5.00 € )|-500",
                "1,000-|-100000",
                "-¥1,000|-100000",
                "¥1,000.50-|-100050",
                "R$ 3.00|300",
                "-US$.50|-50",
                "0.000|0",
                "1250.000|125000",
                "1,250.500|125050"
            })
    void readsAnAmountWithItsSignAndCurrencySymbol(String text, long expectedCents) {
        assertThat(CENTS.parseInteger("amount", text)).isEqualTo(expectedCents);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "-5.00-|one sign",
                "(-5.00)|one sign",
                "(5.00|one sign",
                "$5.00€|one currency symbol",
                "5.00 USD|currency code",
                "5.00 CR|currency code",
                "5K$|currency code",
                "Rs.50|currency code",
                "¥10,000-|hyphen",
                "￥500−|hyphen",
                "₹.500|decimal places",
                "-|no digit",
                "２５.00|digits other than 0 to 9",
                "1.2E+06|exponent",
                "5,00|decimal separator",
                "1.250|decimal places",
                "0.125|decimal places"
            })
    void namesWhyATextIsNoAmount(String text, String expectedMessage) {
        assertThatThrownBy(() -> CENTS.parseInteger("amount", text)).hasMessageContaining(expectedMessage);
    }
}
