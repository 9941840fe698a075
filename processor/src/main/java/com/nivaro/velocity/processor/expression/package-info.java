/**
 * Compiled expressions: their typed instructions, their stored form and their evaluator. Nothing here uses CEL, so no
 * outcome depends on its version.
 */
@NullMarked
package com.nivaro.velocity.processor.expression;

import org.jspecify.annotations.NullMarked;
