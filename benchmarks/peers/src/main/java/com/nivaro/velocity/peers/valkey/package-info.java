/** The authorization job as a Valkey function, with WAITAOF. */
@NullMarked
package com.nivaro.velocity.peers.valkey;

import org.jspecify.annotations.NullMarked;
