/** Feature levels, which let nodes of two releases run in one cluster. */
@NullMarked
package com.nivaro.velocity.protocol.upgrade;

import org.jspecify.annotations.NullMarked;
