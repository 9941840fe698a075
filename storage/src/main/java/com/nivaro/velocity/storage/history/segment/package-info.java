/** Append-only files of a partition's records, by lifetime. The formats are in {@code docs/internals/history-format.md}. */
@NullMarked
package com.nivaro.velocity.storage.history.segment;

import org.jspecify.annotations.NullMarked;
