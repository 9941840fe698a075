/** The authorization job as a service on Aeron Cluster. */
@NullMarked
package com.nivaro.velocity.peers.aeron;

import org.jspecify.annotations.NullMarked;
