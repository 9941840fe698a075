/** Makes the disk of a node process slow, with no support in the node. */
@NullMarked
package com.nivaro.velocity.testkit.disk;

import org.jspecify.annotations.NullMarked;
