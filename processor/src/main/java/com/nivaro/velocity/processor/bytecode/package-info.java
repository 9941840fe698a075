/** Generates classes that call ordinary methods in a straight line, with constant arguments. */
@NullMarked
package com.nivaro.velocity.processor.bytecode;

import org.jspecify.annotations.NullMarked;
