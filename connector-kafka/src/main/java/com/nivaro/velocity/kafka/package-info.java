/** Appends the records of Kafka topics to a stream; see docs/develop/kafka.md. */
@NullMarked
package com.nivaro.velocity.kafka;

import org.jspecify.annotations.NullMarked;
