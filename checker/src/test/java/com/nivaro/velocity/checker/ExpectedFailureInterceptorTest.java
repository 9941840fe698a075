package com.nivaro.velocity.checker;

import static com.nivaro.velocity.checker.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class ExpectedFailureInterceptorTest {
    @Test
    @ExpectedToFail(message = "the stated assertion")
    void acceptsTheStatedFailure() {
        assertThat(1).as("the stated assertion").isEqualTo(2);
    }

    @Test
    void failsATestThatPasses() {
        assertThatThrownBy(() -> requireFailure(() -> null, "stated")).hasMessageStartingWith("the test passed");
    }

    @Test
    void rethrowsEveryOtherFailure() {
        for (Throwable failure : new Throwable[] {new AssertionError("other"), new IllegalStateException("stated")}) {
            assertThatThrownBy(() -> requireFailure(
                            () -> {
                                throw failure;
                            },
                            "stated"))
                    .isSameAs(failure);
        }
    }
}
