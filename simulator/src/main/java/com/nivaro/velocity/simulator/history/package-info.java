/** What clients send and receive, and a brute-force check of it that shares no code with the processor. */
@NullMarked
package com.nivaro.velocity.simulator.history;

import org.jspecify.annotations.NullMarked;
