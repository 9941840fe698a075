/** The stored records of a partition: segments in log order, and an index from a key's fingerprint to its blocks. */
@NullMarked
package com.nivaro.velocity.storage.history;

import org.jspecify.annotations.NullMarked;
