/** The conversion between the bytes of a record and the columns of its row. */
@NullMarked
package com.nivaro.velocity.storage.history.segment.row;

import org.jspecify.annotations.NullMarked;
