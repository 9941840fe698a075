/** The metadata group, and the planning and pacing of moves. No class here starts a thread or reads a clock. */
@NullMarked
package com.nivaro.velocity.server.metadata;

import org.jspecify.annotations.NullMarked;
