package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecisionSchemaTest {
    private static final String STREAM = """
            streams:
              transactions:
                fields: {card: string, amount: int}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
            """;
    private static final String STATE = "    state: {limit: {type: int, default: 1}}\n";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            state: {amount: {type: int, default: 0}} | amount: the name is already declared under fields or mutable_fields
            state: {limit: int} | limit: a mutable field needs a default or optional: true
            required_decision: check | required_decision: the stream has no decision check with target: append
            retention: forever | retention: 'forever' is not a duration such as 500ms, 30s, 5m, 24h or 30d
            retention: 0s | retention: 0s is outside 1ms to 3660d
            """)
    void reportsTheLineAndCauseOfAMistakeInAStream(String line, String message) {
        assertThatThrownBy(() -> Schema.parse(STREAM + "    " + line, "s.yaml")).hasMessage("s.yaml:6: " + message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {target: card} | target: unknown target 'card'; expected event, key or append
            {target: key, update: {declined: "true"}} | declined: a decision with target: key can update only a field
            {target: key, update: {limit: "event.amount"}} | limit: invalid expression: undeclared reference to 'event'
            {target: key, update: {limit: "state.limt"}} | limit: invalid expression: undefined field 'limt'
            {target: key, update: {limit: "true"}} | limit: the expression has type bool; expected int
            {target: append, update: {amount: "1"}} | amount: only a field under mutable_fields or state can be updated
            {target: event, on_decline: {declined: "true"}} | on_decline: only a decision with target: append
            {target: append, on_decline: {limit: "0"}} | limit: a decline cannot update a field under state
            {target: append, on_decline: {}} | on_decline: expected at least one mutable field
            """)
    void reportsTheLineAndCauseOfAMistakeInADecision(String decision, String message) {
        assertThatThrownBy(() -> Schema.parse(STREAM + STATE + "    decisions:\n      check: " + decision, "s.yaml"))
                .hasMessageStartingWith("s.yaml:8: " + message);
    }
}
