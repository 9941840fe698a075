/** Heartbeats between shards, which start elections and tell clients to avoid a node. Safety depends on none of it. */
@NullMarked
package com.nivaro.velocity.engine.liveness;

import org.jspecify.annotations.NullMarked;
