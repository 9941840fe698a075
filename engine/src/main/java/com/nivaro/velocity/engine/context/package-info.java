/** What the replicas of one shard share: the cluster map, the schema, cluster time and messages to peers. */
@NullMarked
package com.nivaro.velocity.engine.context;

import org.jspecify.annotations.NullMarked;
