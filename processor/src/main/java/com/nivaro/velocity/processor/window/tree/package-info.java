/** The sorted entries of one key in one window, from a single word to a tree of blocks. */
@NullMarked
package com.nivaro.velocity.processor.window.tree;

import org.jspecify.annotations.NullMarked;
