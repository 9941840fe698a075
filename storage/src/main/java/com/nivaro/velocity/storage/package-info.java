/** Files on a node's disk. */
@NullMarked
package com.nivaro.velocity.storage;

import org.jspecify.annotations.NullMarked;
