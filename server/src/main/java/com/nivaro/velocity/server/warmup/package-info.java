/** The temporary cluster with which a starting node has the JIT compile its code. */
@NullMarked
package com.nivaro.velocity.server.warmup;

import org.jspecify.annotations.NullMarked;
