/** The roles of a credential, and what a request requires of them. */
@NullMarked
package com.nivaro.velocity.protocol.access;

import org.jspecify.annotations.NullMarked;
