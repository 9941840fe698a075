/** The authorization job in Kafka Streams, with exactly-once processing. */
@NullMarked
package com.nivaro.velocity.peers.kafka;

import org.jspecify.annotations.NullMarked;
