/** The messages between the replicas of a partition. */
@NullMarked
package com.nivaro.velocity.raft.message;

import org.jspecify.annotations.NullMarked;
