/** Tools that start, load and check real clusters. */
@NullMarked
package com.nivaro.velocity.testkit;

import org.jspecify.annotations.NullMarked;
