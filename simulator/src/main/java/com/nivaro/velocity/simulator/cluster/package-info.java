/** Real shards on a simulated network, disk and clock. */
@NullMarked
package com.nivaro.velocity.simulator.cluster;

import org.jspecify.annotations.NullMarked;
