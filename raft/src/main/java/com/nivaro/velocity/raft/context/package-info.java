/** What every role of a replica shares: its host, options, epoch, and the bookkeeping that outlives a role. */
@NullMarked
package com.nivaro.velocity.raft.context;

import org.jspecify.annotations.NullMarked;
