/** The rules for outside text and times that every interface shares. */
@NullMarked
package com.nivaro.velocity.protocol.input;

import org.jspecify.annotations.NullMarked;
