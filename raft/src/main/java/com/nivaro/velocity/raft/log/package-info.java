/** A replica's log, its durable state, and the storage that they need. */
@NullMarked
package com.nivaro.velocity.raft.log;

import org.jspecify.annotations.NullMarked;
