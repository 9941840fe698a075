/** How the sensitive values of a stream are hashed. */
@NullMarked
package com.nivaro.velocity.protocol.hashing;

import org.jspecify.annotations.NullMarked;
