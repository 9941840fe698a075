/** The event loops and TLS handlers that clients and nodes share. The client's jar holds a relocated copy. */
@NullMarked
package com.nivaro.velocity.transport;

import org.jspecify.annotations.NullMarked;
