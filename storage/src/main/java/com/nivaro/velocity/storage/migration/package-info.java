/** Reads the checkpoints of release 0.1.0, and converts their records. No other package uses RocksDB. */
@NullMarked
package com.nivaro.velocity.storage.migration;

import org.jspecify.annotations.NullMarked;
