/** The in-memory generation of the record store: records written since the last checkpoint. */
@NullMarked
package com.nivaro.velocity.processor.record;

import org.jspecify.annotations.NullMarked;
