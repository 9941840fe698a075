package com.nivaro.velocity.cli.common;

/** {@code System.out} hides its errors, such as that of a full disk, until it is asked. */
public final class StandardOutput {
    private StandardOutput() {}

    /** Flushes standard output, and throws if any write has failed. {@code consequence} ends the message. */
    public static void requireWritten(String consequence) {
        if (System.out.checkError()) {
            throw new IllegalStateException("cannot write to standard output; " + consequence);
        }
    }
}
