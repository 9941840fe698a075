/** Evaluates the conditions and updates of a decision. */
@NullMarked
package com.nivaro.velocity.processor.decision;

import org.jspecify.annotations.NullMarked;
