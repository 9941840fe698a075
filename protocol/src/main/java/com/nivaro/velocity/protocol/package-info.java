/** Wire format and value types shared by clients and nodes. */
@NullMarked
package com.nivaro.velocity.protocol;

import org.jspecify.annotations.NullMarked;
