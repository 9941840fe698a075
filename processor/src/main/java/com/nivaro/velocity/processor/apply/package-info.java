/** Applies committed log entries, identically on every replica. */
@NullMarked
package com.nivaro.velocity.processor.apply;

import org.jspecify.annotations.NullMarked;
