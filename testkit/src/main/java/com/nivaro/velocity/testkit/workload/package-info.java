/** Workload files, and the traffic that follows from them. */
@NullMarked
package com.nivaro.velocity.testkit.workload;

import org.jspecify.annotations.NullMarked;
