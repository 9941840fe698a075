package com.nivaro.velocity.checker;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of one of the README's known issues. The test runs, and passes only if it throws an {@link
 * AssertionError} whose message contains {@link #message}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedToFail {
    /** A part of the failing assertion's message, usually the description given to AssertJ's {@code as}. */
    String message();
}
