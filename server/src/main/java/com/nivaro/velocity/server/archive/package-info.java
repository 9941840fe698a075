/** {@code velocity backup --follow}: the process that copies a cluster's logs into an archive. No node runs it. */
@NullMarked
package com.nivaro.velocity.server.archive;

import org.jspecify.annotations.NullMarked;
