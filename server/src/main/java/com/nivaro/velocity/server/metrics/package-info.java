/** A node's Prometheus metrics; see {@code docs/operate/monitoring.md}. No label holds text from a request. */
@NullMarked
package com.nivaro.velocity.server.metrics;

import org.jspecify.annotations.NullMarked;
