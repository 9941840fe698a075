/** A shorter encoding of log entries, which omits the bytes that their commands repeat. */
@NullMarked
package com.nivaro.velocity.processor.packing;

import org.jspecify.annotations.NullMarked;
