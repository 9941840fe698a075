package com.nivaro.velocity.checker;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedToFail}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                invocation,
                method.getExecutable().getAnnotation(ExpectedToFail.class).message());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(Invocation<@Nullable Void> invocation, String expectedMessage) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw failure;
        }
        throw new AssertionError(
                "the test passed, but was expected to fail with message=\"%s\"; remove @ExpectedToFail and the known issue"
                        .formatted(expectedMessage));
    }
}
