/** Starts calls, and passes their requests to the I/O thread. Not part of the API. */
@NullMarked
package com.nivaro.velocity.client.internal.call;

import org.jspecify.annotations.NullMarked;
