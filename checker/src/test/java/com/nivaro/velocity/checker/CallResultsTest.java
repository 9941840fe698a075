package com.nivaro.velocity.checker;

import static com.nivaro.velocity.checker.CallResults.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CallResultsTest {
    @ParameterizedTest
    @EnumSource
    void allowsAnEffectOnlyAfterAnUnknownOutcome(ErrorCode code) {
        CallResults results = NONE.withError(code);

        boolean isUnknown = code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.ERASED;
        assertThat(results.isRefused()).isEqualTo(!isUnknown);
        assertThat(results.withAnswer(true).findEffectViolation() == null).isEqualTo(isUnknown);
    }

    @ParameterizedTest
    @EnumSource
    void settlesAnUnknownOutcomeOnlyByAConflictOrARejection(ErrorCode code) {
        CallResults results = NONE.withLostAttempt().withError(code);

        assertThat(results.isRefused())
                .isEqualTo(code == ErrorCode.IDENTITY_CONFLICT || code == ErrorCode.EVENT_REJECTED);
        assertThat(results.withAnswer(false).findEffectViolation() != null).isEqualTo(results.isRefused());
    }

    @Test
    void allowsABindingAfterNoQuorumButNotAfterA400Or404() {
        CallResults refused = NONE.withError(ErrorCode.INVALID_INPUT).withError(ErrorCode.UNKNOWN_DECISION);

        assertThat(refused.findBindingViolation()).isNotNull();
        assertThat(refused.withError(ErrorCode.NO_QUORUM).findBindingViolation())
                .isNull();
    }
}
