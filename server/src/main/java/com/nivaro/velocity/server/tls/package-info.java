/** The certificates of a node and the TLS sessions that use them. */
@NullMarked
package com.nivaro.velocity.server.tls;

import org.jspecify.annotations.NullMarked;
