package com.nivaro.velocity.testkit.history;

/** One contradiction, with the keys, positions and times that are needed to debug it. */
public record Violation(ViolationKind kind, String detail) {
    @Override
    public String toString() {
        return kind + ": " + detail;
    }
}
