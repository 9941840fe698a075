/** The voters of a partition, and which of them form a majority. */
@NullMarked
package com.nivaro.velocity.raft.quorum;

import org.jspecify.annotations.NullMarked;
