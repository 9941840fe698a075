/** Online backups and their restore: the node's side and the operator's. See {@code docs/backup.md}. */
@NullMarked
package com.nivaro.velocity.server.backup;

import org.jspecify.annotations.NullMarked;
