/** How a node without a cluster map waits for one, and how {@code velocity cluster init} creates the first. */
@NullMarked
package com.nivaro.velocity.server.creation;

import org.jspecify.annotations.NullMarked;
