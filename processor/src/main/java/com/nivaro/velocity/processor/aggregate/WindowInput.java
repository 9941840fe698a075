package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** A reusable buffer with one window input, and the range of its key. */
public final class WindowInput {
    public final ByteWriter bytes = new ByteWriter();
    public int keyOffset;
    public int keyLength;
}
