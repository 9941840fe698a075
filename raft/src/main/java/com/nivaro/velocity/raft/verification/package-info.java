/** How a replica whose disk may be old, empty or damaged proves that it is current. */
@NullMarked
package com.nivaro.velocity.raft.verification;

import org.jspecify.annotations.NullMarked;
