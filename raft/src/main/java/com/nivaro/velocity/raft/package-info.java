/** Replication of one partition. No I/O, threads or clocks. */
@NullMarked
package com.nivaro.velocity.raft;

import org.jspecify.annotations.NullMarked;
