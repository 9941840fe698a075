/** Commands that run a local cluster, load or faults. */
@NullMarked
package com.nivaro.velocity.cli.testing;

import org.jspecify.annotations.NullMarked;
