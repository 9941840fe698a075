/** The replicated queues of secondary-key updates between partitions. */
@NullMarked
package com.nivaro.velocity.processor.delta;

import org.jspecify.annotations.NullMarked;
