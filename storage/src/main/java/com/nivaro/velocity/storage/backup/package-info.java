/** The backup directory, and the transfer of a checkpoint into it. See {@code docs/operate/backup.md}. */
@NullMarked
package com.nivaro.velocity.storage.backup;

import org.jspecify.annotations.NullMarked;
