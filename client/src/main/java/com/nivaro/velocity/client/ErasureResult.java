package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Token;
import org.jspecify.annotations.Nullable;

/**
 * The result of an erasure.
 *
 * @param token with it, a bounded-stale read reflects the erasure
 * @param keyName the name of the stream's primary key, as a value of which the key was erased
 * @param hadData whether the key had a stored event, state or an aggregate. It is null if that was not found out within two
 *     seconds, for a key that was erased earlier, and below feature level 4
 */
public record ErasureResult(
        Token token, String keyName, @Nullable Boolean hadData) {}
