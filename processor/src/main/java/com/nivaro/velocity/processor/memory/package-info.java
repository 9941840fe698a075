/** Off-heap memory with explicit lifetimes. */
@NullMarked
package com.nivaro.velocity.processor.memory;

import org.jspecify.annotations.NullMarked;
