/** A node's configuration file, and the part of it that its data directory fixes. */
@NullMarked
package com.nivaro.velocity.server.config;

import org.jspecify.annotations.NullMarked;
