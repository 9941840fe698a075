/** Writes that a follower forwards to the owner, and answers when it applies them. */
@NullMarked
package com.nivaro.velocity.engine.forwarding;

import org.jspecify.annotations.NullMarked;
