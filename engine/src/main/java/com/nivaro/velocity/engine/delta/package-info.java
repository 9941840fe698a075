/** Delivery of secondary-key deltas between partitions, and the proofs of a source's progress. */
@NullMarked
package com.nivaro.velocity.engine.delta;

import org.jspecify.annotations.NullMarked;
