package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ArchivedDecisions;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.stream.IntStream;

/** The changes of a schema after which {@code pay}, which is not archived, excludes the formerly archived {@code refund}. */
enum SchemaWeakening {
    SHARES_THE_STATE(
            "refund: {target: key, durability: archive, require: [%s], update: {refunded: 'true'}}", "refunded"),
    BECOMES_AN_INPUT("refund: {target: key, durability: archive, require: [%s], update: {refunded: 'true'}}", "paid"),
    REPLACES_THE_DECISION("", "paid");

    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                state: {refunded: {type: bool, default: false}, paid: {type: bool, default: false}}
                decisions:
                  %s
                  %s
            """;

    private final String refundTemplate;
    private final String stateName;

    SchemaWeakening(String refundTemplate, String stateName) {
        this.refundTemplate = refundTemplate;
        this.stateName = stateName;
    }

    /** Returns whether the real rule refuses {@code pay} while the archive lacks this change. */
    boolean isHeld() {
        String requirement = "{condition: '!state.refunded && !state.%s', reason: paid}";
        Schema first = Schema.parse(
                TEMPLATE.formatted(SHARES_THE_STATE.refundTemplate.formatted(requirement.formatted("refunded")), ""),
                "schema.yaml");
        String text = TEMPLATE.formatted(
                refundTemplate.formatted(requirement.formatted(stateName)),
                "pay: {target: key, update: {%s: 'true'}}".formatted(stateName));
        StreamDefinition stream = first.resolveSuccessor(new SchemaSource(text, false))
                .getStreams()
                .getFirst();
        var decisions = new ArchivedDecisions();
        decisions.recordSchemaChange(first.getStreams(), 1);
        return IntStream.range(0, stream.decisions().size())
                .anyMatch(index -> stream.decisions().get(index).name().equals("pay")
                        && decisions.changesFormerInput(stream, index));
    }
}
