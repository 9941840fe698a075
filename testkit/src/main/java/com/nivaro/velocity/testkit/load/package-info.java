/** The open-loop card-traffic generator. {@link com.nivaro.velocity.testkit.load.LoadRun} is the entry point. */
@NullMarked
package com.nivaro.velocity.testkit.load;

import org.jspecify.annotations.NullMarked;
