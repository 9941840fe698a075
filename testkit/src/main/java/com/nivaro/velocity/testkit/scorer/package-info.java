/** The call of a fraud scorer, and a model of its features that shares no code with the engine. */
@NullMarked
package com.nivaro.velocity.testkit.scorer;

import org.jspecify.annotations.NullMarked;
