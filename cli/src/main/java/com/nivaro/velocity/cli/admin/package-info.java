/** Commands that operate a cluster: status, membership, schema, credentials, backup and restore. */
@NullMarked
package com.nivaro.velocity.cli.admin;

import org.jspecify.annotations.NullMarked;
