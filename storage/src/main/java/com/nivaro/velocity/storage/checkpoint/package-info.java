/** Durable partition state: checkpoints, the record store, and their transfer. See {@code docs/internals/storage.md}. */
@NullMarked
package com.nivaro.velocity.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
