/** The connections that carry messages between shards. */
@NullMarked
package com.nivaro.velocity.server.network.link;

import org.jspecify.annotations.NullMarked;
