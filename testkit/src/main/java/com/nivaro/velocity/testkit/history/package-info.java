/**
 * Records what clients sent and received, and checks it against the guarantees. The model shares no code with the
 * engine. All {@code Nanos} values come from one monotonic clock: a send time is read before the request is sent, and
 * a receive time after its answer has arrived.
 */
@NullMarked
package com.nivaro.velocity.testkit.history;

import org.jspecify.annotations.NullMarked;
