/** Reads, which wait until their replica is proven fresh enough. */
@NullMarked
package com.nivaro.velocity.engine.read;

import org.jspecify.annotations.NullMarked;
