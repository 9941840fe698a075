/** The requests of operators, and the status problems that follow from counters. Applications use them through the client. */
@NullMarked
package com.nivaro.velocity.client.admin;

import org.jspecify.annotations.NullMarked;
