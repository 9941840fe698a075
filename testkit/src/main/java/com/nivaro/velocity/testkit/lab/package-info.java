/** The zone lab: three zones in network namespaces, with injected latency and cuts. See docs/internals/zone-lab.md. */
@NullMarked
package com.nivaro.velocity.testkit.lab;

import org.jspecify.annotations.NullMarked;
