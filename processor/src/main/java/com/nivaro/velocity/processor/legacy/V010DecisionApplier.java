package com.nivaro.velocity.processor.legacy;

import com.nivaro.velocity.processor.apply.DecisionApplier;
import com.nivaro.velocity.processor.apply.EventApplier;
import com.nivaro.velocity.processor.decision.DecisionEvaluator;
import com.nivaro.velocity.processor.decision.DecisionEvaluator.Verdict;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.state.OutcomeFeed;
import com.nivaro.velocity.processor.state.PartitionComponents;
import org.jspecify.annotations.Nullable;

/** Applies the decisions that release 0.1.0 logged, under the rules of that release. */
final class V010DecisionApplier extends DecisionApplier {
    V010DecisionApplier(StreamDefinition stream, PartitionComponents components, EventApplier events) {
        super(stream, components, events);
    }

    @Override
    protected Verdict evaluateDecision(DecisionEvaluator evaluator, DecisionBody body, long eventTime, long logTime) {
        return evaluator.evaluateV010Decision(body, eventTime, logTime);
    }

    /** Outcomes did not store the defaults of parameters. */
    @Override
    protected @Nullable FieldValues loadOutcomeParameters(DecisionBody body) {
        return null;
    }

    /** Each decision was logged with the current value of its event. */
    @Override
    protected void recordEventUpdate(byte[] eventKey, byte[] value) {}

    /** Feed records did not expire. */
    @Override
    protected void endGuardedOutcome(OutcomeFeed feed, int streamId, long eventTime) {
        feed.endOutcome(streamId);
    }
}
