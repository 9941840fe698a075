/** Maps record keys to the addresses of the blocks that may hold them. See {@code docs/internals/history-index.md}. */
@NullMarked
package com.nivaro.velocity.storage.history.index;

import org.jspecify.annotations.NullMarked;
