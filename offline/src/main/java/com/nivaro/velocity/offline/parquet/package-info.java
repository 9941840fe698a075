/** Reads the Parquet files of any producer. */
@NullMarked
package com.nivaro.velocity.offline.parquet;

import org.jspecify.annotations.NullMarked;
