package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.DecisionEvaluator.Verdict;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.protocol.ByteReader;

/** Applies bindings and decisions. The update, the outcome and its feed record take effect in one command. */
final class DecisionApplier {
    private final Schema schema;
    private final PartitionComponents components;

    DecisionApplier(Schema schema, PartitionComponents components) {
        this.schema = schema;
        this.components = components;
    }

    void applyBinding(ByteReader command) {
        byte[] key = command.readSizedBytes();
        components.records().putRecord(key, command.readBytes(command.getRemaining()));
    }

    /** Returns the value of the outcome record. */
    byte[] applyDecision(ByteReader command) {
        DecisionBody body = DecisionBody.decode(command.readSizedBytes());
        Verdict verdict = command.hasRemaining()
                ? decideOnEvent(body, EventRecord.decode(command.readBytes(command.getRemaining())))
                : Verdict.EVENT_NOT_FOUND;
        byte[] outcome = OutcomeRecord.encodeValue(components.progress(), body, verdict);
        components.records().putRecord(body.createOutcomeKey(), outcome);
        components.records().putRecord(components.feed().addOutcome(body.streamId()), outcome);
        return outcome;
    }

    private Verdict decideOnEvent(DecisionBody body, EventRecord event) {
        StreamDefinition stream = schema.getStreams().get(body.streamId());
        long logTime = components.progress().getLogTime();
        KeyWindows primary = components.windows().getWindows(stream.id(), 0);
        primary.loadTotals(body.array(), body.keyOffset(), body.keyLength(), logTime);
        Verdict verdict =
                new DecisionEvaluator(stream, body, event, primary.getTotalsByName(), logTime).evaluateDecision();
        if (verdict.isApproved()
                && !stream.decisions().get(body.decisionId()).updates().isEmpty()) {
            components
                    .records()
                    .putRecord(body.createEventKey(), event.encodeWithMutableFields(verdict.mutableFields()));
        }
        return verdict;
    }
}
