/** Parses and validates the YAML schema described in {@code docs/schema.md}. A parsed schema is immutable. */
@NullMarked
package com.nivaro.velocity.processor.schema;

import org.jspecify.annotations.NullMarked;
