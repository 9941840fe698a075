/** Makes the clocks of a node process wrong, with no support in the node. */
@NullMarked
package com.nivaro.velocity.testkit.clock;

import org.jspecify.annotations.NullMarked;
