/** Adds the values of a feature set to the answer of an append; see {@code docs/internals/feature-sets.md}. */
@NullMarked
package com.nivaro.velocity.engine.feature;

import org.jspecify.annotations.NullMarked;
