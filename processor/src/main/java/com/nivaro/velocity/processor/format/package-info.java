/** The bytes of log commands and stored records. */
@NullMarked
package com.nivaro.velocity.processor.format;

import org.jspecify.annotations.NullMarked;
