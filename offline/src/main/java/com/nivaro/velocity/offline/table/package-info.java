/** Writes rows to Parquet, CSV and JSON Lines files, in chunks that several threads encode. */
@NullMarked
package com.nivaro.velocity.offline.table;

import org.jspecify.annotations.NullMarked;
