/** The HTTP API: a JSON gateway on an embedded client. */
@NullMarked
package com.nivaro.velocity.server.http;

import org.jspecify.annotations.NullMarked;
