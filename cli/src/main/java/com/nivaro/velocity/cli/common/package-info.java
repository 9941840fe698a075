/** What the commands share: cluster options, the client's life cycle and table output. */
@NullMarked
package com.nivaro.velocity.cli.common;

import org.jspecify.annotations.NullMarked;
