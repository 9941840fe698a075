/** File primitives of the log, checkpoints and backups: syncs, direct I/O, checksummed chunks and pacing. */
@NullMarked
package com.nivaro.velocity.storage.file;

import org.jspecify.annotations.NullMarked;
