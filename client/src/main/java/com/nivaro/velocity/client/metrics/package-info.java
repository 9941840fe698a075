/** Reports the client's latency, retries and errors. */
@NullMarked
package com.nivaro.velocity.client.metrics;

import org.jspecify.annotations.NullMarked;
