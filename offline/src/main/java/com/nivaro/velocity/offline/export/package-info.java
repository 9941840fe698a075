/** Writes the events and decisions of a stream to a file, in log order. */
@NullMarked
package com.nivaro.velocity.offline.export;

import org.jspecify.annotations.NullMarked;
