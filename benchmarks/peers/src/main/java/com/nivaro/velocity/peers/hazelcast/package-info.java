/** The authorization job as a Hazelcast entry processor. */
@NullMarked
package com.nivaro.velocity.peers.hazelcast;

import org.jspecify.annotations.NullMarked;
