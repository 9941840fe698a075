package com.nivaro.velocity.simulator.history;

import org.jspecify.annotations.Nullable;

/** The failure of a run. */
public final class InvariantViolation extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvariantViolation(Invariant invariant, String description, @Nullable Throwable cause) {
        super(invariant + ": " + description, cause);
    }
}
