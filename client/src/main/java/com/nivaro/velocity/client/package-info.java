/** The Java client. */
@NullMarked
package com.nivaro.velocity.client;

import org.jspecify.annotations.NullMarked;
