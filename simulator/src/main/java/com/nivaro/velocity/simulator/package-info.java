/** A cluster of real engines on a seeded network, disk and clock. */
@NullMarked
package com.nivaro.velocity.simulator;

import org.jspecify.annotations.NullMarked;
