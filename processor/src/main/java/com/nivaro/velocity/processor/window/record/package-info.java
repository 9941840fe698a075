/**
 * One compact record per key, with the entries of all its columns that are not in a {@code WindowTable}.
 *
 * <p>A {@code RecordTable} maps a key to its record, which is a sequence of sections. A {@code Section} has the {@code Rows}
 * of some {@code RecordColumn}s. One that outgrows its record is <em>spilled</em>: the key's entries move to the {@code
 * AggregateTable} of each column, and stay there until all have expired. No result depends on where the entries are.
 */
@NullMarked
package com.nivaro.velocity.processor.window.record;

import org.jspecify.annotations.NullMarked;
