/** Thread creation and the handling of defects. */
@NullMarked
package com.nivaro.velocity.server.threads;

import org.jspecify.annotations.NullMarked;
