/** Integers, byte strings and checksums in binary form. */
@NullMarked
package com.nivaro.velocity.protocol.codec;

import org.jspecify.annotations.NullMarked;
