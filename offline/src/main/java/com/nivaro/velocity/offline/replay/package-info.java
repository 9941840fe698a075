/** Runs the state machine of the nodes over the rows of a file, and writes the features and the outcome of each event. */
@NullMarked
package com.nivaro.velocity.offline.replay;

import org.jspecify.annotations.NullMarked;
