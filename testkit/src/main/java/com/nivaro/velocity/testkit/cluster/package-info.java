/** A cluster of node processes on this machine, and the faults that can be applied to them. */
@NullMarked
package com.nivaro.velocity.testkit.cluster;

import org.jspecify.annotations.NullMarked;
