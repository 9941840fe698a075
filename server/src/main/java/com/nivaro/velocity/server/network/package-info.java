/** Shard threads and their connections. */
@NullMarked
package com.nivaro.velocity.server.network;

import org.jspecify.annotations.NullMarked;
