/**
 * The rules that the history checkers of the simulator and of the load generator share. They follow {@code
 * docs/develop/guarantees.md}, and use no code of the nodes or of the client.
 */
@NullMarked
package com.nivaro.velocity.checker;

import org.jspecify.annotations.NullMarked;
