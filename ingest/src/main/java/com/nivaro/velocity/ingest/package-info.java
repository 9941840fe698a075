/** What `import` and `connect kafka` share: typed events from text or JSON, and a bounded pipeline of appends. */
@NullMarked
package com.nivaro.velocity.ingest;

import org.jspecify.annotations.NullMarked;
