/** Reads an export again, in any of its formats. */
@NullMarked
package com.nivaro.velocity.offline.input;

import org.jspecify.annotations.NullMarked;
