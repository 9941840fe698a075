package com.nivaro.velocity.testkit.workload;

/** The form of a workload's event ids. */
public enum IdFormat {
    UUID,
    /** 64 random hexadecimal digits. */
    LONG,
    /** A decimal counter with a random start. */
    SEQUENTIAL
}
