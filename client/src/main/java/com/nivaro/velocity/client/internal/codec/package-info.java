/** Encodes names and values by the cluster's schema, and hashes sensitive ones. Not part of the API. */
@NullMarked
package com.nivaro.velocity.client.internal.codec;

import org.jspecify.annotations.NullMarked;
