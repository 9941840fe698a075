/** The codecs of appends and decisions and of their answers, which clients and nodes share. */
@NullMarked
package com.nivaro.velocity.protocol.request;

import org.jspecify.annotations.NullMarked;
