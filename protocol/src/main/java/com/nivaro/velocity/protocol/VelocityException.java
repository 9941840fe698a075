package com.nivaro.velocity.protocol;

/** A request that was refused or whose outcome is unknown. By default it has no stack trace, so that refusals stay cheap. */
public final class VelocityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public VelocityException(ErrorCode code, String message) {
        this(code, message, false);
    }

    private VelocityException(ErrorCode code, String message, boolean hasStackTrace) {
        super(message, null, hasStackTrace, hasStackTrace);
        this.code = code;
    }

    /** Returns this error with the stack trace of the current thread, for a blocking call to throw. */
    public VelocityException copyWithStackTrace() {
        return new VelocityException(code, String.valueOf(getMessage()), true);
    }

    public ErrorCode getCode() {
        return code;
    }

    public boolean isRetryable() {
        return code.isRetryable();
    }

    /** Returns whether the write may have taken effect. Retry it with the same identity to find out. */
    public boolean isOutcomeUnknown() {
        return code == ErrorCode.OUTCOME_UNKNOWN;
    }
}
