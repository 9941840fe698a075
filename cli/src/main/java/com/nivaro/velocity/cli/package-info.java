/** The {@code velocity} command. */
@NullMarked
package com.nivaro.velocity.cli;

import org.jspecify.annotations.NullMarked;
