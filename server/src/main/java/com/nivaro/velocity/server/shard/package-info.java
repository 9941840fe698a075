/** The event loops of the shards and of the metadata group, and their client connections. */
@NullMarked
package com.nivaro.velocity.server.shard;

import org.jspecify.annotations.NullMarked;
