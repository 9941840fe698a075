/** The write-ahead log that all partitions of a node share. */
@NullMarked
package com.nivaro.velocity.storage.wal;

import org.jspecify.annotations.NullMarked;
