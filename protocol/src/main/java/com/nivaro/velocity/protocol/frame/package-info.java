/** The frames of the binary protocol; see {@code docs/internals/protocol.md}. */
@NullMarked
package com.nivaro.velocity.protocol.frame;

import org.jspecify.annotations.NullMarked;
