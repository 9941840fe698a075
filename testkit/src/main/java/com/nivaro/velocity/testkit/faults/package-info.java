/** The fault suite: seeded random faults on a local cluster under load. */
@NullMarked
package com.nivaro.velocity.testkit.faults;

import org.jspecify.annotations.NullMarked;
