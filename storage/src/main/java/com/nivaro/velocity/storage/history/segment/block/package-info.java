/** Append-only files of checksummed blocks. */
@NullMarked
package com.nivaro.velocity.storage.history.segment.block;

import org.jspecify.annotations.NullMarked;
