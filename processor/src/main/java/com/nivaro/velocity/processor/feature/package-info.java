/** Resolves the feature set of an append, and writes the values of its keys. */
@NullMarked
package com.nivaro.velocity.processor.feature;

import org.jspecify.annotations.NullMarked;
