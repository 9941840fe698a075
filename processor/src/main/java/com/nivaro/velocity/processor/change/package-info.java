/** What a schema change would do, and the memory that it would need. */
@NullMarked
package com.nivaro.velocity.processor.change;

import org.jspecify.annotations.NullMarked;
