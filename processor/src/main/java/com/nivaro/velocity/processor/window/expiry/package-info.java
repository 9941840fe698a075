/** The order in which the entries of a sliding window expire. It knows nothing of keys or totals. */
@NullMarked
package com.nivaro.velocity.processor.window.expiry;

import org.jspecify.annotations.NullMarked;
