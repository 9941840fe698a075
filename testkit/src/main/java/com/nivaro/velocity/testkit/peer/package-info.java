/** Runs the workload against another system, for comparison. */
@NullMarked
package com.nivaro.velocity.testkit.peer;

import org.jspecify.annotations.NullMarked;
