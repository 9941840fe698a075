package com.nivaro.velocity.protocol;

/** A request that was refused or whose outcome is unknown. It has no stack trace, so that refusals stay cheap. */
public final class VelocityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public VelocityException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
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
