/** What a shard needs from the process that runs it: connections, storage, clocks and settings. */
@NullMarked
package com.nivaro.velocity.engine.host;

import org.jspecify.annotations.NullMarked;
