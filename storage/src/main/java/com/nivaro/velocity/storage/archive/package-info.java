/** The log of a continuous archive: its objects, the order of its writers, its fence and its pruning. */
@NullMarked
package com.nivaro.velocity.storage.archive;

import org.jspecify.annotations.NullMarked;
