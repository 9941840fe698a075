/** Feeds events into the windows of a schema's aggregates, and reads their values. */
@NullMarked
package com.nivaro.velocity.processor.aggregate;

import org.jspecify.annotations.NullMarked;
