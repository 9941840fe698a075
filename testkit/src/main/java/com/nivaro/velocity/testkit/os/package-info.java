/** Linux processes, CPUs and system calls, for local clusters and the zone lab. */
@NullMarked
package com.nivaro.velocity.testkit.os;

import org.jspecify.annotations.NullMarked;
