/** Small applications on the Java client, for the schema in {@code examples/payments.yaml}. */
@NullMarked
package com.nivaro.velocity.examples;

import org.jspecify.annotations.NullMarked;
