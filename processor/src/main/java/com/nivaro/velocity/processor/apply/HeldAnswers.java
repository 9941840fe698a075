package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.state.ArchivedDecisions;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The answers of this replica's clients that wait until the archive holds their outcomes. They are no replicated state. */
public final class HeldAnswers {
    /** A client that is still waiting by then repeats its request. */
    private static final long MAX_WAIT_MILLIS = 10_000;

    private static final int MAX_COUNT = 8192;
    private static final String TIMEOUT_MESSAGE =
            "the decision is made, but the archive does not hold it yet; repeat the request";

    private record Answer(AnswerSink sink, byte[] outcome, long offset, boolean isReplayed, long deadlineMillis) {}

    private final ArchivedDecisions decisions;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>();

    public HeldAnswers(ArchivedDecisions decisions) {
        this.decisions = decisions;
    }

    /** Answers the current command with the value of an outcome record, at once unless that waits for the archive. */
    public void answerOutcome(@Nullable AnswerSink sink, byte[] outcome, boolean isReplayed, long logTime) {
        if (sink == null || !decisions.needsCut() || !decisions.isWaiting(OutcomeRecord.getOffset(outcome))) {
            AnswerSink.writeOutcomeAnswer(sink, outcome, isReplayed);
        } else if (answers.size() >= MAX_COUNT) {
            sink.refuse(ErrorCode.OUTCOME_UNKNOWN, TIMEOUT_MESSAGE);
        } else {
            AnswerSink detached = sink.detachAnswer();
            if (detached != null) {
                answers.add(new Answer(
                        detached, outcome, OutcomeRecord.getOffset(outcome), isReplayed, logTime + MAX_WAIT_MILLIS));
            }
        }
    }

    /** Writes the answers whose outcomes no longer wait. */
    public void releaseAnswers() {
        for (int count = answers.size(); count > 0; count--) {
            Answer answer = answers.remove();
            if (decisions.isWaiting(answer.offset)) {
                answers.add(answer);
            } else {
                AnswerSink.writeOutcomeAnswer(answer.sink, answer.outcome, answer.isReplayed);
            }
        }
    }

    /** Ends the requests that have waited too long at {@code timeMillis}. */
    public void expireAnswers(long timeMillis) {
        while (!answers.isEmpty() && answers.getFirst().deadlineMillis <= timeMillis) {
            answers.remove().sink.refuse(ErrorCode.OUTCOME_UNKNOWN, TIMEOUT_MESSAGE);
        }
    }

    /** Ends all requests, because this state will apply no further entry. */
    public void abandonAnswers() {
        expireAnswers(Long.MAX_VALUE);
    }
}
