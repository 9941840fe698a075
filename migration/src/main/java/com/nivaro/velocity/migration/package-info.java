/** Reads the checkpoints of release 0.1.0, and converts their records. No other module uses RocksDB. */
@NullMarked
package com.nivaro.velocity.migration;

import org.jspecify.annotations.NullMarked;
