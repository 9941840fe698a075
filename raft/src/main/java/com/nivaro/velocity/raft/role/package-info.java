/** Following, campaigning and owning, with handovers and membership changes. */
@NullMarked
package com.nivaro.velocity.raft.role;

import org.jspecify.annotations.NullMarked;
