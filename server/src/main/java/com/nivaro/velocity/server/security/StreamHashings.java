package com.nivaro.velocity.server.security;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.HashAggregates;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.ClusterSecret;

/** Decides what a caller learns about the hashes of a stream. */
final class StreamHashings {
    private StreamHashings() {}

    static StreamHashing describeHashing(
            Schema schema, StreamDefinition stream, ClusterSecret secret, Principal principal) {
        HashAlgorithm algorithm = stream.hashAlgorithm();
        return new StreamHashing(
                stream.name(),
                algorithm,
                secret.deriveHashTag(stream.name()),
                principal.mayHoldHashKey(stream.name()) ? secret.deriveHashKey(stream.name(), algorithm) : null,
                stream.keys().stream()
                        .map(key -> HashAggregates.listHashIds(schema, key))
                        .toList());
    }
}
