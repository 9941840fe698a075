/** Replays the commands of release 0.1.0 with the results that they had there. Old logs and backups hold them. */
@NullMarked
package com.nivaro.velocity.processor.legacy;

import org.jspecify.annotations.NullMarked;
