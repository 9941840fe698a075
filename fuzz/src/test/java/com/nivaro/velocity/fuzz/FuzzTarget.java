package com.nivaro.velocity.fuzz;

import java.io.IOException;
import java.util.List;

/** A decoder under test. Each implementation is in the package of the classes that it calls. */
public interface FuzzTarget {
    /** Returns valid inputs, from which the fuzzer starts. */
    List<byte[]> createSeeds() throws IOException;

    /** Returns normally if {@code input} is accepted or cleanly refused. Anything thrown is a finding. */
    void runInput(byte[] input) throws IOException;
}
