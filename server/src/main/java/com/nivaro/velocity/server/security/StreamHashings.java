package com.nivaro.velocity.server.security;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.ClusterSecret;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides what a caller learns about the hashes of a stream. */
final class StreamHashings {
    private StreamHashings() {}

    static StreamHashing describeHashing(StreamDefinition stream, ClusterSecret secret, Principal principal) {
        HashAlgorithm algorithm = stream.hashAlgorithm();
        return new StreamHashing(
                stream.name(),
                algorithm,
                secret.deriveHashTag(stream.name()),
                principal.mayHoldHashKey(stream.name()) ? secret.deriveHashKey(stream.name(), algorithm) : null,
                stream.keys().stream().map(StreamHashings::listHashAggregateIds).toList());
    }

    private static List<Integer> listHashAggregateIds(KeyDefinition key) {
        return IntStream.range(0, key.aggregateNames().size())
                .filter(id -> returnsHash(key.findAggregate(key.aggregateNames().get(id))))
                .boxed()
                .toList();
    }

    private static boolean returnsHash(@Nullable AggregateDefinition aggregate) {
        return aggregate != null
                && aggregate.getValueClass() == String.class
                && aggregate.field() != null
                && aggregate.field().sensitive();
    }
}
