/** The ordinals of primary keys and repeated strings, in memory and in files. */
@NullMarked
package com.nivaro.velocity.storage.history.segment.dictionary;

import org.jspecify.annotations.NullMarked;
