package com.nivaro.velocity.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RollbackModelTest {
    private static final String EARLIER = "streams: {s: {fields: {a: int}, decisions: {d: &rule [1], e: *rule}}}";
    private static final String LATEST = "streams: {s: {fields: {a: int, b: int}, decisions: {}}, t: {fields: {}}}";
    private static final String MERGED =
            "streams: {s: {fields: {a: int, b: int}, decisions: {d: &id1 [1], e: *id1}}, t: {fields: {}}}";

    @Test
    void expectsTheEarlierDeclarationsWithTheLatestFieldsAndStreams() {
        assertThat(RollbackModel.isRollbackResult(MERGED, EARLIER, LATEST)).isTrue();
        assertThat(RollbackModel.isRollbackResult(EARLIER, EARLIER, LATEST)).isFalse();
        assertThat(RollbackModel.isRollbackResult(LATEST, EARLIER, LATEST)).isFalse();
    }

    @Test
    void expectsTheExactTextIfNothingMustBeKept() {
        assertThat(RollbackModel.isRollbackResult(MERGED, MERGED, LATEST)).isTrue();
        assertThat(RollbackModel.isRollbackResult(MERGED + " ", MERGED, LATEST)).isFalse();
    }
}
