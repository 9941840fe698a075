/** The real partition store on a simulated file system. */
@NullMarked
package com.nivaro.velocity.simulator.store;

import org.jspecify.annotations.NullMarked;
