/** A node process: threads, sockets and disks around the engine. */
@NullMarked
package com.nivaro.velocity.server;

import org.jspecify.annotations.NullMarked;
