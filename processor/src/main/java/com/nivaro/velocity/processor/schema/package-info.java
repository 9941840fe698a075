/** The revisions of a schema ({@code docs/reference/schema.md}), and how each follows from the previous one. They are immutable. */
@NullMarked
package com.nivaro.velocity.processor.schema;

import org.jspecify.annotations.NullMarked;
