/** Queries over many records of a partition, which run outside the shard's thread. */
@NullMarked
package com.nivaro.velocity.processor.history;

import org.jspecify.annotations.NullMarked;
