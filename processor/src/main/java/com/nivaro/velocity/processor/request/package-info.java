/** Validates writes and turns them into log commands, and answers reads. */
@NullMarked
package com.nivaro.velocity.processor.request;

import org.jspecify.annotations.NullMarked;
