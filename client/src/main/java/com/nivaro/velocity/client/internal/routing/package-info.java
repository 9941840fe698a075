/** Chooses the node for each attempt of a request, and retries. Not part of the API. */
@NullMarked
package com.nivaro.velocity.client.internal.routing;

import org.jspecify.annotations.NullMarked;
