/** The handler of each log command other than an append. */
@NullMarked
package com.nivaro.velocity.processor.command;

import org.jspecify.annotations.NullMarked;
