/** Connections between nodes, and the detection of silent peers. */
@NullMarked
package com.nivaro.velocity.server.network.peer;

import org.jspecify.annotations.NullMarked;
