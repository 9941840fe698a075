/** The parts of a partition's state beside its windows, and their checkpoints. */
@NullMarked
package com.nivaro.velocity.processor.state;

import org.jspecify.annotations.NullMarked;
