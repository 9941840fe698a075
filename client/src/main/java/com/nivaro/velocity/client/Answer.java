package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Token;
import java.util.UUID;

/** A result that reflects a position in one partition's input. */
public interface Answer {
    UUID clusterId();

    Position position();

    /** Returns a token that makes later reads reflect at least {@link #position}. */
    default Token getToken() {
        return Token.of(clusterId(), position());
    }
}
