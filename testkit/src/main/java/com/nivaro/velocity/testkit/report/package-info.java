/** The measurements of a load run. */
@NullMarked
package com.nivaro.velocity.testkit.report;

import org.jspecify.annotations.NullMarked;
