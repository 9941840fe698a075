/** The compiled declarations of a schema, and their stored form. They are immutable. */
@NullMarked
package com.nivaro.velocity.processor.definition;

import org.jspecify.annotations.NullMarked;
