/** Commands that write and read events: append, decide, get, import and connect. */
@NullMarked
package com.nivaro.velocity.cli.data;

import org.jspecify.annotations.NullMarked;
