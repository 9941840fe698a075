/** Request handling for the partitions of one shard. No I/O, threads or clocks. */
@NullMarked
package com.nivaro.velocity.engine;

import org.jspecify.annotations.NullMarked;
