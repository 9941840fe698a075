/** When a replica takes a checkpoint, and what it records for a backup. */
@NullMarked
package com.nivaro.velocity.engine.checkpoint;

import org.jspecify.annotations.NullMarked;
