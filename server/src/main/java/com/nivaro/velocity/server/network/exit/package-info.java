/** Tells peers within a millisecond that a node's process has ended. Without it they wait for the heartbeats' timeout. */
@NullMarked
package com.nivaro.velocity.server.network.exit;

import org.jspecify.annotations.NullMarked;
