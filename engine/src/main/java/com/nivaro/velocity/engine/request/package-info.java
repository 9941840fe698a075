/** A client's request from its arrival to its answer, and the admission to a full queue. */
@NullMarked
package com.nivaro.velocity.engine.request;

import org.jspecify.annotations.NullMarked;
