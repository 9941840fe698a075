/** Keeps a socket open to one shard. Not part of the API. */
@NullMarked
package com.nivaro.velocity.client.internal.connection;

import org.jspecify.annotations.NullMarked;
