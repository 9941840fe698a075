/** The owner's write path: admission, latches, record lookups, and the entries that it proposes. */
@NullMarked
package com.nivaro.velocity.engine.write;

import org.jspecify.annotations.NullMarked;
