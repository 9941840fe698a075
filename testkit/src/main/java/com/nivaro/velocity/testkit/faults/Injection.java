package com.nivaro.velocity.testkit.faults;

/**
 * What one fault did.
 *
 * @param isMissed whether its precondition, such as a running checkpoint transfer, did not occur
 */
record Injection(String description, boolean isMissed) {
    static Injection createHit(String description) {
        return new Injection(description, false);
    }

    static Injection createMiss(String reason) {
        return new Injection("missed: " + reason, true);
    }
}
