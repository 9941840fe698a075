/** Runs blocking storage calls on background threads on behalf of the shards. */
@NullMarked
package com.nivaro.velocity.server.storage;

import org.jspecify.annotations.NullMarked;
