/** The comparison of Velocity with other systems; see benchmarks/README.md. */
@NullMarked
package com.nivaro.velocity.peers;

import org.jspecify.annotations.NullMarked;
