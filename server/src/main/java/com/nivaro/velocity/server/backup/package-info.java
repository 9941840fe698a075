/** Online backups and their restore: the node's side and the operator's. See {@code docs/operate/backup.md}. */
@NullMarked
package com.nivaro.velocity.server.backup;

import org.jspecify.annotations.NullMarked;
