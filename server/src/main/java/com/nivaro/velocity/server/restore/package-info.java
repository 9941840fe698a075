/** Reads stored backups, and fills a data directory from one. */
@NullMarked
package com.nivaro.velocity.server.restore;

import org.jspecify.annotations.NullMarked;
