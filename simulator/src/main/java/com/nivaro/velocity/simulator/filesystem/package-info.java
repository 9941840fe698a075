/** A seeded, in-memory {@code java.nio} file system with crashes, power losses, I/O errors and damage. */
@NullMarked
package com.nivaro.velocity.simulator.filesystem;

import org.jspecify.annotations.NullMarked;
