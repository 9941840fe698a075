/** The deterministic state of one partition. No I/O, threads or clocks. */
@NullMarked
package com.nivaro.velocity.processor;

import org.jspecify.annotations.NullMarked;
