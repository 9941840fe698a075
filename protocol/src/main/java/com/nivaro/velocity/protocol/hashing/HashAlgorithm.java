package com.nivaro.velocity.protocol.hashing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** The keyed hash of a stream's sensitive values. A stream keeps the algorithm with which it was created. */
public enum HashAlgorithm {
    /** SipHash-2-4 with a 128-bit result, for the streams that release 0.1.0 created. */
    SIPHASH(1),
    /** AES-128-CMAC of RFC 4493, for every other stream. */
    AES_CMAC(2);

    private final int code;

    HashAlgorithm(int code) {
        this.code = code;
    }

    public static HashAlgorithm read(ByteReader reader) {
        int code = reader.readByte();
        for (HashAlgorithm algorithm : values()) {
            if (algorithm.code == code) {
                return algorithm;
            }
        }
        throw new MalformedDataException("unknown hash algorithm " + code);
    }

    public void write(ByteWriter writer) {
        writer.writeByte(code);
    }
}
