package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.function.Consumer;

/** Where an owner logs the commands that deliver, skip and trim deltas. */
public interface CommandLog {
    /** Adds the one command that {@code commandEncoder} writes. Nothing is added if it throws. */
    void addInternalCommand(Consumer<ByteWriter> commandEncoder, long nowNanos);

    /** Returns whether log time has to be set back or to jump, which all other commands wait for. */
    boolean isSteppingTime();
}
