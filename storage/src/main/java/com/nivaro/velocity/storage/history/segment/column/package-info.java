/** Groups of rows in bit-packed columns, with random access to each value. */
@NullMarked
package com.nivaro.velocity.storage.history.segment.column;

import org.jspecify.annotations.NullMarked;
