/** Compiles the YAML text of a schema, which decides the meaning of every rule. */
@NullMarked
package com.nivaro.velocity.processor.compiler;

import org.jspecify.annotations.NullMarked;
